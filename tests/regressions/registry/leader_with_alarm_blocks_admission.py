"""One controller with a registry alarm takes and keeps the leadership, so no stream can start on the two
healthy ones.

The leader restarts with another face-encryption.secret, the first case of the runbook's RegistryAlarm.

--control: it restarts with the right secret.
"""

import os
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with LocalCluster(2, 3) as cluster:
        register_face(cluster, 7)
        leader, secret_path = cluster.find_leader(), cluster.directory / "keys/face-encryption.secret"
        secret = secret_path.read_text()
        cluster.kill_node(leader)
        if not IS_CONTROL:
            secret_path.write_text(os.urandom(32).hex() + "\n")
        cluster.start_node(leader)
        wait_until(lambda: cluster.get_metrics(leader), 10, f"the start of {leader}")
        secret_path.write_text(secret)
        time.sleep(15)
        result = cluster.time_command("publish", "--creator", 7, "--synthetic", "--frames", 5)
        print(cluster.run_command("status").stdout, "publish:", result)
    return result[0] != 0


if __name__ == "__main__":
    run_main(main)
