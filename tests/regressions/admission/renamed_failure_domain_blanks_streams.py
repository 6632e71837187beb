"""With `witness`, a rolling change of the workers' --failure-domain blanks all streams until relays restart.

Each worker has its own certificate from `keys export --node`, without a domain.
--control: the workers restart with their previous domain.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import start_nodes
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    with LocalCluster(2, 4, domain_count=2, settings='verifier = "witness"') as cluster:
        register_face(cluster, 1)
        RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(2)
        require_condition(subscriber.count_outcomes()["face"], "the face was never visible")
        for name in ("worker-1", "worker-3"):
            cluster.terminate_nodes([name])
            command = cluster.commands[name]
            command[3] = str(cluster.directory / f"{name}.toml")  # Keeps the certificate.
            command[command.index("domain-1")] = "domain-1" if IS_CONTROL else "rack-1"
            start_nodes(cluster, [name])
            time.sleep(6)
            print(name, cluster.run_command("status").stdout.splitlines()[:2])
        start_time = get_time()
        time.sleep(3)
        outcomes = subscriber.count_outcomes(start_time)
        print("frames:", dict(outcomes))
        return not outcomes["face"]


if __name__ == "__main__":
    run_main(main)
