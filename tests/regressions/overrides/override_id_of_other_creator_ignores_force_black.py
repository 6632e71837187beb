"""A force-black gets 200 with is_set true and has no effect, if its override_id was used for another creator.

--control: another override_id. A refusal of the second request passes.
"""

import collections
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    with LocalCluster(2, 2) as cluster:
        register_face(cluster, 2)
        publisher = RecordedPublisher(cluster, 2).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 2).wait_until_open()
        first, second = (
            cluster.request_http(
                "controller-0", "PUT", f"/v1/creators/{creator}/black?override_id={override_id}", timeout=10
            )
            for creator, override_id in ((1, 4711), (2, 4712 if IS_CONTROL else 4711))
        )
        require_condition(first[0] == 200 and second[0] not in (0, 503), f"responses {first} and {second}")
        first_sequence = len(publisher.publish_times)
        time.sleep(3)
        outcomes = collections.Counter(
            outcome for _, sequence, outcome in list(subscriber.outputs) if sequence >= first_sequence
        )
        print(
            f"second response: {second}\noverrides: "
            f"{cluster.request_http('controller-0', 'GET', '/v1/overrides')[1]}\n"
            f"frames of creator 2 published afterwards: {dict(outcomes)}"
        )
        require_condition(
            outcomes["face"] + outcomes["forced"] > 30, "the subscriber received too few frames"
        )
        return second[0] == 200 and outcomes["face"] > 0


if __name__ == "__main__":
    run_main(main)
