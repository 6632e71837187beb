#!/usr/bin/python3
"""Offers phones to a cluster on this host until it refuses them, and counts the admitted streams' blanks.

It fails unless --min-streams run with under MAX_BLANKS_PER_MILLION, and further phones are refused. It needs
`make build/video` and PRIVACY_RELAY_MODEL_DIRECTORY.
"""
import argparse
import os
import time
from pathlib import Path

from cost import describe_mask_delay, list_processes, print_usage
from local_cluster import LocalCluster, start_cluster

FRAME_RATE = 30
MAX_BLANKS_PER_MILLION = 1000
OFFER_INTERVAL_SECONDS = 1
MAX_REFUSAL_COUNT = 3
SETTLING_SECONDS = 5


def offer_phones(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    """Each admitted phone gets a viewer."""
    phones = []
    for creator in range(2 * len(os.sched_getaffinity(0))):
        cluster.run_command("face", "register", "--creator", creator, arguments.photograph)
        phones.append(cluster.start_phone(creator, arguments.clip))
        time.sleep(OFFER_INTERVAL_SECONDS)
        if cluster.read_gateway_metrics()["refused_phones_total"] >= MAX_REFUSAL_COUNT:
            break
    time.sleep(SETTLING_SECONDS)
    for creator, phone in enumerate(phones):
        if phone.poll() is None:
            url = cluster.format_url("subscribe", creator)
            cluster.start_ffmpeg("-i", url, "-c", "copy", "-f", "null", "-")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path, help=f"H.264 of 720p at {FRAME_RATE} frames/s, with AAC")
    parser.add_argument("photograph", type=Path, help="Of the creator")
    parser.add_argument("--policy", choices=["creator_only", "strangers"], default="creator_only")
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--min-streams", type=int, default=16)
    arguments = parser.parse_args()
    settings = f"sound = true\ncore_count = {len(os.sched_getaffinity(0)) / 2}"  # The workers need the rest.
    with start_cluster(arguments.policy, gateway_settings=settings) as cluster:
        offer_phones(cluster, arguments)
        roles = list_processes(cluster, {})
        before, start_time = cluster.read_gateway_metrics(), time.monotonic()
        print_usage("streaming", cluster, roles, arguments.seconds)
        after, seconds = cluster.read_gateway_metrics(), time.monotonic() - start_time
        log_lines = (cluster.directory / "logs/gateway-0.log").read_text().splitlines()
    change = {name: value - before.get(name, 0) for name, value in after.items()}
    verified_count, black_count = (change[f'frames_total{{outcome="{name}"}}']
                                   for name in ("verified", "black"))
    # Frames that a gateway has dropped, and those of a stream that has ended, are blanks too.
    expected_count = max(before["streams"] * FRAME_RATE * seconds, verified_count + black_count)
    blanks_per_million = 1e6 * (1 - verified_count / expected_count)
    print(*[line for line in log_lines if "refus" in line][-1:])
    print(f"{before['streams']:.0f} streams for {seconds:.0f} s, {after['refused_phones_total']:.0f} "
          f"refused; {verified_count:.0f} verified and {black_count:.0f} black of {expected_count:.0f}; "
          f"{blanks_per_million:.0f} blanks per million; {describe_mask_delay(change)}")
    if (after["streams"] < arguments.min_streams or not after["refused_phones_total"]
            or blanks_per_million >= MAX_BLANKS_PER_MILLION):
        raise SystemExit(1)


if __name__ == "__main__":
    main()
