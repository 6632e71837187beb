"""Viewers with tokens of their own share one subscription quota once those tokens have expired.

max_subscriptions_per_token is 4, which is twice what one viewer needs. 12 viewers run `subscribe`, each with
its own short-lived token. After the tokens have expired, the stream's primary is stopped with SIGTERM. Every
viewer must follow the stream to its standby.
--control uses tokens that do not expire during the run.
"""

import subprocess
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.processes import set_parent_death_signal
from harness.summaries import format_summary
from harness.tokens import create_jwt
from harness.variant import Variant

VARIANTS = [Variant(seconds=40)]


VIEWER_COUNT, TOKEN_LIFETIME_SECONDS = 12, 3600 if IS_CONTROL else 6


def main():
    with LocalCluster(
        relay_count=3, worker_count=3, settings="[relay]\nmax_subscriptions_per_token = 4"
    ) as cluster:
        load = Load(cluster, [1])
        paths = [cluster.directory / f"viewer-{index}.json" for index in range(VIEWER_COUNT)]
        tokens = [
            create_jwt(
                cluster,
                {
                    "action": "subscribe",
                    "sub": "1",
                    "jti": path.name,
                    "exp": int(time.time()) + TOKEN_LIFETIME_SECONDS,
                },
            )
            for path in paths
        ]
        viewers = [
            subprocess.Popen(
                cluster.create_command(
                    "subscribe", "--creator", 1, "--token", token, "--format", "json", "--output", path
                ),
                stderr=subprocess.DEVNULL,
                preexec_fn=set_parent_death_signal,
            )
            for path, token in zip(paths, tokens)
        ]

        def count_new_frames(seconds):
            def count_frames():
                return [path.read_text().count("\n") for path in paths]

            earlier_counts = count_frames()
            time.sleep(seconds)
            return [count - earlier_count for count, earlier_count in zip(count_frames(), earlier_counts)]

        try:
            time.sleep(7)
            frame_counts = count_new_frames(3)
            print("frames of each viewer in 3 s before the drain:", frame_counts)
            if 0 in frame_counts:
                raise RuntimeError("a viewer received no frame before the drain")
            cluster.terminate_nodes(cluster.find_relays(1)[:1])
            time.sleep(15)
            frame_counts = count_new_frames(3)
            print("frames of each viewer in 3 s, from 15 s after the drain:", frame_counts)
        finally:
            for viewer in viewers:
                viewer.kill()
                viewer.wait()
        print("a viewer with a valid token:", format_summary(load.stop_streams()))
        return 0 in frame_counts


if __name__ == "__main__":
    run_main(main)
