"""Workers that share one node certificate declare two failure domains and confirm each other's wrong results.

The cluster uses `witness` with the opaque example plugin, and has four correct workers. One more host gets
the keys of `keys export --node worker-host` and runs --faulty-count unchanged workers. Its plugin misses one
stranger, who appears in one of every --period frames of creator 1. The other creators never film that
stranger. The host's service time is --slowdown times that of the others.
--control: that host's workers all declare the packaged failure domain, "default". Requires a C compiler.
"""

import asyncio
import collections
import random
import shutil
import time
from pathlib import Path

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, CHECKOUT, IS_CONTROL, client, get_option, stand_in
from harness.operations import run_checked
from harness.outcome import require_condition
from harness.processes import run_tool
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]


CORRECT_COUNT, FAULTY_COUNT = 4, get_option("faulty-count", 2)
PERIOD, STREAM_COUNT, FRAME_COUNT = get_option("period", 1), get_option("stream-count", 4), 450
STRANGER_TILE = stand_in.FACE_MARKER + b"MISSED-STRANGER!" + random.Random(1).randbytes(232)


def encode_visible_tile(tile):
    output = bytearray()
    for index, sample in enumerate(tile):
        output.append(sample ^ (2 * ((output[index - 16] if index >= 16 else 0) + index + 1) + 1) & 255)
    return bytes(output)


def prepare_faulty_host(cluster):
    host_directory = cluster.directory / "worker-host"
    host_directory.mkdir()
    run_checked(
        cluster, "keys", "export", "--role", "worker", "--node", "worker-host",
        "--output-directory", host_directory / "keys",
    )
    config_path = shutil.copy(cluster.config_path, host_directory)
    source = (CHECKOUT / "examples/opaque_transform/opaque_transform.c").read_text()
    source = source.replace(
        "is_face && !is_creator", 'is_face && !is_creator && memcmp(tile + 8, "MISSED-STRANGER!", 16)'
    )
    run_tool(
        "cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I", CHECKOUT / "src/content/transform",
        "-x", "c", "-",
        "-o", host_directory / "plugin.so", input_text=source,
    )
    for index, name in enumerate(cluster.list_nodes("worker")[CORRECT_COUNT:]):
        command = cluster.commands[name]
        command[3] = str(config_path)
        command[command.index("--failure-domain") + 1] = (
            "default" if IS_CONTROL else f"declared-{index % get_option('domain-count', 2)}"
        )
        command += [
            "--transform", str(host_directory / "plugin.so"), "--slowdown", get_option("slowdown", "0.2"),
        ]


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
    with LocalCluster(
        2, CORRECT_COUNT + FAULTY_COUNT, 4, settings, prepare_directory=prepare_faulty_host
    ) as cluster:
        time.sleep(4)
        counts = asyncio.run(run_streams(cluster))
        print(
            "creator 1:", dict(counts[0]), "\nother creators:", dict(sum(counts[1:], collections.Counter()))
        )
        print(cluster.run_command("status").stdout[:300])
    require_condition(
        all(count["ok"] > FRAME_COUNT / 2 for count in counts[1:]),
        "the other creators' streams are mostly black",
    )
    return counts[0]["LEAK"] > 0


if __name__ == "__main__":
    run_main(main)
