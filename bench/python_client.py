#!/usr/bin/python3
"""The Python client as a process for measure_clients.py. It publishes or writes concatenated frames."""
import argparse
import asyncio
import os
import sys
from pathlib import Path

from privacy_relay import Cluster, Publisher, RelayError, Subscriber

FRAMES_PER_SECOND = 30


async def publish_frames(cluster: Cluster, arguments: argparse.Namespace) -> None:
    async with Publisher(cluster, arguments.creator, arguments.token, frames_per_second=FRAMES_PER_SECOND,
                         bytes_per_second=FRAMES_PER_SECOND * arguments.frame_bytes) as publisher:
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        with arguments.path.open("rb") as source:
            for index in range(arguments.frames):
                await asyncio.sleep(start_time + index / FRAMES_PER_SECOND - loop.time())
                publisher.publish_frame(source.read(arguments.frame_bytes))
        await publisher.finish()


async def receive_frames(cluster: Cluster, arguments: argparse.Namespace) -> None:
    while True:
        try:
            async with Subscriber(cluster, arguments.creator, arguments.token, first_sequence=0) as frames:
                with arguments.path.open("wb") as output:
                    async for frame in frames:
                        if frame.content is None:
                            sys.exit(f"frame {frame.sequence} is black: {frame.black_reason!r}")
                        output.write(frame.content)
                return
        except RelayError as error:
            if error.code.name != "UNKNOWN_STREAM":
                raise
            await asyncio.sleep(0.1)


def main() -> None:
    actions = {"publish": publish_frames, "subscribe": receive_frames}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=actions)
    parser.add_argument("path", type=Path)
    parser.add_argument("--token", required=True)
    for option in ("--creator", "--frames", "--frame-bytes"):
        parser.add_argument(option, type=int, required=True)
    arguments = parser.parse_args()
    asyncio.run(actions[arguments.action](Cluster.from_config(os.environ["PRIVACY_RELAY_CONFIG"]), arguments))


if __name__ == "__main__":
    main()
