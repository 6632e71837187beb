"""A relay that gets no CPU time for a while afterwards emits visible frames that are over 150 ms late.

The only relay is paused for 1 s, three times. The frames have 256 KiB, so some wait in the publisher's
socket, where the relay cannot measure their age. The case fails if a visible frame arrives more than 300 ms
after it was published, which leaves 150 ms for the clients. --control: no pause.
"""

import signal
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, stand_in
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=25, core_count=2, xfail="intermittent")]


def main():
    with LocalCluster(1, 3) as cluster:
        frame = stand_in.encode_frame(32, [bytes(256)] * 1024)
        publisher = RecordedPublisher(cluster, 1, bytes_per_second=30 * len(frame))
        publisher.frame = frame
        publisher.wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        wait_until(lambda: subscriber.count_outcomes()["blurred"] > 30, 20, "30 verified frames")
        for _ in range(3):
            if not IS_CONTROL:
                cluster.signal_node("relay-0", signal.SIGSTOP)
            time.sleep(1)
            cluster.signal_node("relay-0", signal.SIGCONT)
            time.sleep(4)
        end_time = get_time()
        wait_until(
            lambda: subscriber.count_outcomes(end_time)["blurred"], 30, "a verified frame after the pauses"
        )
        delays = [
            receive_time - publisher.publish_times[sequence]
            for receive_time, sequence, outcome in list(subscriber.outputs)
            if outcome == "blurred"
        ]
        print(f"{dict(subscriber.count_outcomes())}; the latest visible frame took {max(delays):.2f} s")
        return max(delays) > 0.3


if __name__ == "__main__":
    run_main(main)
