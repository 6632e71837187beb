"""`subscribe --grace` exits with 0 although it missed a replaced stream that started during its --wait.

The subscriber waits for the creator and is suspended. A publisher sends frames for 1 s and is killed, and a
second one replaces its stream. The subscriber continues, and must have both streams or exit with 1.
With --case=empty, it has received one stream and subscribed to one without a frame by then.
--control does not suspend the subscriber.
"""

import signal
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher, start_python
from harness.clock import wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import count_locate_refusals, run_checked, wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=20), Variant("--case=empty", seconds=20)]
IS_EMPTY_CASE = get_option("case", "") == "empty"
IDLE_PUBLISHER = """
import asyncio, sys
from privacy_relay import Cluster, Publisher

async def main(config_path, token):
    async with Publisher(Cluster.from_config(config_path), 1, token):
        print("opened", file=sys.stderr, flush=True)
        await asyncio.sleep(60)

asyncio.run(main(*sys.argv[1:]))
"""


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        refusal_count = count_locate_refusals(cluster)
        path = cluster.directory / "output.json"
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--wait", 30, "--grace", 9, "--format", "json",
            "--output", path,
        )
        wait_until(lambda: count_locate_refusals(cluster) >= refusal_count + 2, 20, "two refusals")
        if IS_EMPTY_CASE:
            run_checked(cluster, "publish", "--creator", 1, "--synthetic", "--frames", 30)
            publisher = start_python(IDLE_PUBLISHER, cluster.config_path, cluster.create_token("publish", 1))
            require_condition(b"opened" in publisher.stderr.readline(), "the idle publisher failed")
            time.sleep(1)
            publisher.kill()
        if not IS_CONTROL:
            subscriber.send_signal(signal.SIGSTOP)
        publisher = start_publisher(cluster, 1)
        time.sleep(1)
        publisher.kill()
        publisher = start_publisher(cluster, 1, "--frames", 60)
        time.sleep(0.5)
        subscriber.send_signal(signal.SIGCONT)
        require_condition(publisher.wait(30) == 0, "the last publisher failed")
        exit_code, messages = wait_for_exit(subscriber, 30)
        stream_count = len({frame["stream_id"] for frame in read_json_lines(path)})
        expected_count = 3 if IS_EMPTY_CASE else 2
        print(f"exit code {exit_code}, {stream_count} of {expected_count} streams: {messages}")
        return exit_code != (0 if stream_count == expected_count else 1)


if __name__ == "__main__":
    run_main(main)
