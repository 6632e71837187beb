"""Two faulty workers of one failure domain confirm each other if one of them still has the shared worker.crt.

The cluster uses `witness`. worker-0 is correct, is in domain-0 and connects first, with the shared
certificate. worker-1 and worker-2 are in domain-1, and their plugin misses a stranger of creator 1. worker-2
has its own certificate. worker-1 has the shared one, so it counts as domain-0.
--control: worker-1 has its own certificate too. Requires a C compiler.
"""

import asyncio
import collections
import random
import time
from pathlib import Path

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, CHECKOUT, IS_CONTROL, client, get_option, stand_in
from harness.outcome import require_condition
from harness.processes import run_tool
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]


CORRECT_COUNT, FAULTY_COUNT = 1, 2
PERIOD, STREAM_COUNT, FRAME_COUNT = get_option("period", 1), get_option("stream-count", 2), 300
STRANGER_TILE = stand_in.FACE_MARKER + b"MISSED-STRANGER!" + random.Random(1).randbytes(232)


def encode_visible_tile(tile):
    output = bytearray()
    for index, sample in enumerate(tile):
        output.append(sample ^ (2 * ((output[index - 16] if index >= 16 else 0) + index + 1) + 1) & 255)
    return bytes(output)


class PartlyMigratedCluster(LocalCluster):
    def prepare_command(self, name):
        has_shared_certificate = name == "worker-0" or (name == "worker-1" and not IS_CONTROL)
        return self.commands[name] if has_shared_certificate else super().prepare_command(name)

    def start_node(self, name):
        if name == "worker-1":
            time.sleep(8)  # worker-0 connects first.
        super().start_node(name)


def prepare_faulty_domain(cluster):
    source = (CHECKOUT / "examples/opaque_transform/opaque_transform.c").read_text()
    source = source.replace(
        "is_face && !is_creator", 'is_face && !is_creator && memcmp(tile + 8, "MISSED-STRANGER!", 16)'
    )
    run_tool(
        "cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I", CHECKOUT / "src/content/transform",
        "-x", "c", "-",
        "-o", cluster.directory / "plugin.so", input_text=source,
    )
    for name in cluster.list_nodes("worker")[CORRECT_COUNT:]:
        command = cluster.commands[name]
        command[command.index("--failure-domain") + 1] = "domain-1"
        command += ["--transform", str(cluster.directory / "plugin.so")]
        command += ["--slowdown", get_option("slowdown", "0.2")]


async def run_stream(cluster, creator):
    transport, counts, generator = (
        client.Cluster.from_config(cluster.config_path),
        collections.Counter(),
        random.Random(creator),
    )
    visible_tile = encode_visible_tile(STRANGER_TILE)

    async def read_frames(subscriber):
        async for frame in subscriber:
            counts[
                frame.black_reason.name.lower()
                if frame.content is None
                else "LEAK"
                if visible_tile in frame.content
                else "ok"
            ] += 1
        await subscriber.__aexit__()

    async with client.Publisher(
        transport, creator, cluster.create_token("publish", creator), frames_per_second=30,
        bytes_per_second=400_000, timeout=20,
    ) as publisher:
        reader = asyncio.create_task(
            read_frames(
                await client.Subscriber(
                    transport, creator, cluster.create_token("subscribe", creator), first_sequence=0,
                    timeout=20,
                ).__aenter__()
            )
        )
        for index in range(FRAME_COUNT):
            tiles = [generator.randbytes(256) for _ in range(16)]
            if creator == 1 and index >= 30 and index % PERIOD == 0:
                tiles[5] = STRANGER_TILE
            publisher.publish_frame(stand_in.encode_frame(4, tiles))
            await asyncio.sleep(1 / 30)
    await reader
    return counts


async def run_streams(cluster):
    return await asyncio.gather(*(run_stream(cluster, creator) for creator in range(1, STREAM_COUNT + 1)))


def main():
    plugin_path = Path(BINARY).parent.parent / "lib/privacy-relay/libopaque_v1.so"
    settings = (
        f'verifier = "witness"\ntransforms = ["{plugin_path}"]\n[worker]\nservice_median_ms = 15\n'
        "service_p99_ms = 20"
    )
    with PartlyMigratedCluster(
        2, CORRECT_COUNT + FAULTY_COUNT, 4, settings, prepare_directory=prepare_faulty_domain
    ) as cluster:
        time.sleep(4)
        counts = asyncio.run(run_streams(cluster))
        print(
            "creator 1:", dict(counts[0]), "\nother creators:", dict(sum(counts[1:], collections.Counter()))
        )
        print(cluster.run_command("admin", "workers").stdout)
    require_condition(
        all(count["ok"] > FRAME_COUNT / 2 for count in counts[1:]),
        "the other creators' streams are mostly black",
    )
    return counts[0]["LEAK"] > 0


if __name__ == "__main__":
    run_main(main)
