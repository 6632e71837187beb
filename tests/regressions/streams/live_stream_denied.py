"""The leader answers UNKNOWN_STREAM for a live stream whose relays it cannot reach and that have no lease.

The two relays of a stream are cut off from all other nodes for up to 100 s, and the publisher reaches only
those relays. It stays connected, and the same stream is visible again afterwards. New subscribers must get
UNAVAILABLE or wait meanwhile.
--control: the relays are cut off from the leader only, so they keep their leases.
"""

import subprocess
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, client
from harness.faces import register_face
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.processes import set_parent_death_signal
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.summaries import format_intervals
from harness.variant import Variant

VARIANTS = [Variant(seconds=125)]


def main():
    with LocalCluster(5, 3, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        publisher = RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(2)
        relays = cluster.find_relays(1)
        others = (
            [cluster.find_leader()]
            if IS_CONTROL
            else [name for name in cluster.commands if name not in relays]
        )
        cluster.set_blocked_pairs(create_pairs(relays, others))
        addresses, publisher.transport.controller_addresses = (
            publisher.transport.controller_addresses,
            ["127.0.0.1:9"] * 3,
        )
        start_time, denial_times, command = get_time(), [], None
        while get_time() - start_time < 100 and len(denial_times) < 12:
            probe = RecordedSubscriber(cluster, 1, timeout=1)
            probe.is_stopping = True
            time.sleep(1.2)
            if probe.error and probe.error.code == client.ErrorCode.UNKNOWN_STREAM:
                denial_times.append(probe.end_time)
            if not command and (denial_times or get_time() - start_time > 80):
                command = subprocess.Popen(
                    cluster.create_command("subscribe", "--creator", 1, "--format", "json"), text=True,
                    stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, preexec_fn=set_parent_death_signal,
                )
        cluster.set_blocked_pairs([])
        publisher.transport.controller_addresses, heal_time = addresses, get_time()
        time.sleep(12)
        exit_code = command.poll()
        command.kill()
        print(
            f"UNKNOWN_STREAM at: {format_intervals(denial_times, start_time, 3)}\n"
            f"subscribe: exit code {exit_code}, {command.communicate()[1].strip()[-200:]!r}\n"
            f"first subscriber: {dict(subscriber.count_outcomes(start_time, heal_time))} in the partition, "
            f"{dict(subscriber.count_outcomes(heal_time))} after it; errors: {publisher.error}, "
            f"{subscriber.error}"
        )
        require_condition(
            subscriber.count_outcomes(heal_time)["face"], "the stream did not outlast the partition"
        )
        return bool(denial_times)


if __name__ == "__main__":
    run_main(main)
