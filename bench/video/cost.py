#!/usr/bin/python3
"""The CPU time and traffic of every process that carries a clip of 720p at 30 frames/s.

With --pictures it uses `publish` and `subscribe` in place of the gateway, so PRIVACY_RELAY_BINARY may name an
earlier release. It needs `make build/video` and PRIVACY_RELAY_MODEL_DIRECTORY.
"""
import argparse
import collections
import contextlib
import re
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import SOURCE_DIRECTORY, LocalCluster, start_cluster

sys.path.append(str(SOURCE_DIRECTORY / "bench"))
from processes import read_cpu_seconds  # noqa: E402

WARM_UP_SECONDS = 8
CODEC_COMMANDS = ("decode", "encode", "gateway-decode", "gateway-encode")


def list_processes(cluster: LocalCluster, clients: dict[str, list[int]]) -> dict[str, list[int]]:
    roles = collections.defaultdict(list, {name: list(pids) for name, pids in clients.items()})
    for role in ("controller", "relay", "worker", "gateway"):
        for node in cluster.list_nodes(role):
            roles["mediamtx" if node["arguments"][0] == "media-server" else role].append(node["pid"])
    for pid in [pid for pids in roles.values() for pid in pids]:
        for children_path in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in map(int, children_path.read_text().split()):
                command = Path(f"/proc/{child}/cmdline").read_text().split("\0")[1]
                role = command.removeprefix("gateway-") if command in CODEC_COMMANDS else "ingest"
                roles[role].append(child)
    return roles


def read_relay_bytes(cluster: LocalCluster) -> int:
    """Return what the relays have sent and received, which is all traffic that would cross hosts."""
    sockets = subprocess.check_output(["ss", "--tcp", "--info", "--processes", "--oneline"], text=True)
    lines = [line for line in sockets.splitlines()
             if any(f"pid={node['pid']}," in line for node in cluster.list_nodes("relay"))]
    return sum(map(int, re.findall(r"bytes_(?:received|acked):(\d+)", " ".join(lines))))


def print_usage(title: str, cluster: LocalCluster, roles: dict[str, list[int]], seconds: float) -> None:
    def read_usage() -> dict[str, float]:
        return {role: sum(map(read_cpu_seconds, pids)) for role, pids in roles.items() if pids}
    start_bytes, start_usage = read_relay_bytes(cluster), read_usage()
    time.sleep(seconds)
    cores = {role: (value - start_usage[role]) / seconds for role, value in read_usage().items()}
    megabits = (read_relay_bytes(cluster) - start_bytes) * 8e-6 / seconds
    print(f"{title}: {sum(cores.values()):.2f} cores, {megabits:.1f} Mbit/s; "
          + ", ".join(f"{role} {value:.2f}" for role, value in cores.items()), flush=True)


def describe_mask_delay(change: dict[str, float]) -> str:
    """`change` is the difference between two readings of a gateway's metrics."""
    count = change["mask_delay_seconds_count"]
    bounds = [name.split('"')[1] for name in change if "bucket" in name and change[name] >= 0.99 * count]
    mean = change["mask_delay_seconds_sum"] / max(count, 1)
    return f"mask delay: mean {mean:.3f} s, p99 under {bounds[0]} s"


def measure_gateway(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    for creator in range(arguments.streams):
        cluster.start_phone(creator, arguments.clip)
        time.sleep(0.5)
    time.sleep(WARM_UP_SECONDS)
    for creator in range(arguments.streams):
        cluster.start_ffmpeg("-i", cluster.format_url("subscribe", creator), "-c", "copy",
                             arguments.output_directory / f"viewer-{creator}.ts")
    before = cluster.read_gateway_metrics()
    print_usage("streaming", cluster, list_processes(cluster, {}), arguments.seconds)
    after = cluster.read_gateway_metrics()
    change = {name: value - before[name] for name, value in after.items()}
    verified, black = (change[f'frames_total{{outcome="{outcome}"}}'] for outcome in ("verified", "black"))
    print(f"{after['streams']:.0f} streams, {after['refused_phones_total']:.0f} refused; {verified:.0f} "
          f"verified frames, {black:.0f} black; {describe_mask_delay(change)}")


def measure_pictures(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    subscriber = cluster.start_command("subscribe", "--creator", 0, "--from", 0,
                                       "--output", arguments.output_directory / "subscriber.ts")
    publisher = cluster.start_command("publish", "--creator", 0, "--input", arguments.clip)
    time.sleep(WARM_UP_SECONDS)
    if publisher.poll() is not None:
        raise SystemExit("the cluster has refused the stream")
    clients = {"publish": [publisher.pid], "subscribe": [subscriber.pid]}
    print_usage("streaming", cluster, list_processes(cluster, clients), arguments.seconds)
    publisher.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        subscriber.wait(10)  # It prints the number of black frames.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path, help="H.264 with AAC")
    parser.add_argument("photograph", type=Path, help="Of the creator")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--pictures", action="store_true")
    parser.add_argument("--policy", choices=["creator_only", "strangers"], default="creator_only")
    parser.add_argument("--detector", default="sface")
    parser.add_argument("--streams", type=int, default=1, help="For the gateway")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--cores", type=int, help="Passed to `up`, which derives the workers' slots from it")
    arguments = parser.parse_args()
    with start_cluster(arguments.policy, gateway_settings=None if arguments.pictures else "sound = true",
                       detector=arguments.detector,
                       up_arguments=("--cores", arguments.cores) if arguments.cores else ()) as cluster:
        for creator in range(arguments.streams):
            cluster.run_command("face", "register", "--creator", creator, arguments.photograph)
        print_usage("idle", cluster, list_processes(cluster, {}), 3)
        (measure_pictures if arguments.pictures else measure_gateway)(cluster, arguments)


if __name__ == "__main__":
    main()
