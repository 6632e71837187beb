"""A timeout around the Python Publisher.finish() turns into CancelledError.

The controllers are paused, so the end of a stream is not confirmed, and the application limits finish() with
asyncio.wait_for(). Leaving `async with` then raises CancelledError in a task that nobody cancelled, in place
of the TimeoutError. An asyncio.TaskGroup ignores a cancelled child, so the application reports success for an
end that is not stored. --control leaves the controllers running.
"""

import asyncio
import signal

from harness.case import run_main
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, client
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


async def publish_stream(cluster):
    transport = client.Cluster.from_config(cluster.config_path)
    async with client.Publisher(transport, 1, cluster.create_token("publish", 1)) as publisher:
        publisher.publish_frame(client.encode_frame(1, 1, bytes(256)))
        for name in [] if IS_CONTROL else cluster.list_nodes("controller"):
            cluster.signal_node(name, signal.SIGSTOP)
        await asyncio.wait_for(publisher.finish(), 2)


async def run_application(cluster):
    try:
        async with asyncio.TaskGroup() as group:
            task = group.create_task(publish_stream(cluster))
    except ExceptionGroup as errors:
        print("the TaskGroup raised", errors.exceptions)
        require_condition(errors.subgroup(TimeoutError), "the error is not a TimeoutError")
        return False
    print(f"the TaskGroup raised nothing; task.cancelled() is {task.cancelled()}")
    return task.cancelled()


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        return asyncio.run(run_application(cluster))


if __name__ == "__main__":
    run_main(main)
