"""A publisher's jump of its sequence number stalls the leading controller while a picture request is open.

--request-count picture requests wait for creator 1's next frame. Its publisher then opens the stream on the
standby with first_sequence --gap higher. The controller must keep answering /healthz within 250 ms.
--control: the gap is 10.
"""

import random
import threading
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.frames import create_frame
from harness.outcome import require_condition
from harness.variant import Variant
from harness.wire import PUBLISH_MOVED, admit_stream, open_publisher

VARIANTS = [Variant(seconds=25, core_count=2)]


GAP, REQUEST_COUNT = 10 if IS_CONTROL else get_option("gap", 1 << 20), get_option("request-count", 16)


def main():
    with LocalCluster(2, 3) as cluster:
        time.sleep(2)
        token, stalls = cluster.create_token("publish", 1), []
        for _ in range(3):
            grant, leader, statuses = admit_stream(cluster, 1, token), cluster.find_leader(), []
            publisher = open_publisher(cluster, grant.primary, grant, token)
            publisher.send_frame(0, create_frame(random.Random(1), []))
            time.sleep(0.5)

            def request_picture():
                return statuses.append(
                    cluster.request_http(leader, "GET", "/v1/creators/1/picture", timeout=30)[0]
                )

            for _ in range(REQUEST_COUNT):
                threading.Thread(target=request_picture, daemon=True).start()
            time.sleep(0.5)
            moved_publisher = open_publisher(
                cluster, grant.standby, grant, token, epoch=2, first_sequence=1 + GAP
            )
            publisher.send_message(PUBLISH_MOVED)
            latencies, deadline = [], get_time() + 3
            while (start_time := get_time()) < deadline:
                status = cluster.request_http(leader, "GET", "/healthz", timeout=30)[0]
                require_condition(
                    status == 200 or get_time() - start_time > 0.25, f"/healthz has status {status}"
                )
                latencies.append(get_time() - start_time)
                time.sleep(0.01)
            time.sleep(1)
            print(
                f"slowest /healthz {max(latencies):.3f} s; picture statuses {statuses}; leader {leader}, "
                f"then {cluster.find_leader()}"
            )
            stalls.append(max(latencies))
            moved_publisher.socket.close()
    return sorted(stalls)[1] > 0.25


if __name__ == "__main__":
    run_main(main)
