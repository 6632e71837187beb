"""The Python client sends its token and raw frames to a relay that the client's own ca.crt revokes.

Both relays have certificates of their own, which are revoked. The client has the new ca.crt; the nodes have
not reloaded it, so the leader still names those relays. --control: `privacy-relay publish` with the same
ca.crt, which refuses them.
"""

import asyncio
import random
import subprocess
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, client
from harness.frames import create_frame
from harness.outcome import require_condition
from harness.streams import sample_stream
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def export_keys(cluster, role, name, *flags):
    """Return the path of a configuration whose key directory is the export."""
    cluster.run_command(
        "keys", "export", "--role", role, "--output-directory", cluster.directory / f"keys-{name}", *flags
    ).check_returncode()
    path = cluster.directory / f"{name}.toml"
    path.write_text(cluster.config_path.read_text().replace('"keys"', f'"keys-{name}"'))
    return path


def issue_certificates(cluster):
    for name in cluster.list_nodes("relay"):
        cluster.commands[name][3] = str(
            export_keys(cluster, "relay", name, "--node", name, "--host", cluster.host)
        )


async def publish_frames(config_path, token, frame):
    async with client.Publisher(
        client.Cluster.from_config(config_path), 1, token, timeout=8, bytes_per_second=400_000
    ) as publisher:
        for _ in range(90):
            publisher.publish_frame(frame)
            await asyncio.sleep(1 / 30)


def main():
    with LocalCluster(2, 3, prepare_directory=issue_certificates) as cluster:
        require_condition(
            sample_stream(cluster, 2, 1)[1]["blurred"], "no verified frame before the revocation"
        )
        for name in cluster.list_nodes("relay"):
            cluster.run_command("keys", "revoke", "--node", name).check_returncode()
        config_path, token = export_keys(cluster, "client", "client"), cluster.create_token("publish", 1)
        require_condition(
            "X509 CRL" in (cluster.directory / "keys-client/ca.crt").read_text(),
            "ca.crt has no revocation list",
        )
        frame = create_frame(random.Random(1), [])
        if IS_CONTROL:
            (cluster.directory / "frames").write_bytes(frame * 90)
            result = subprocess.run(
                [
                    "timeout", "-s", "KILL", "75", BINARY, "publish", "--config", config_path,
                    "--creator", "1", "--token", token, "--input", cluster.directory / "frames",
                ],
                capture_output=True,
                text=True,
            )
            print("publish:", result.returncode, result.stderr.strip()[-300:])
        else:
            try:
                asyncio.run(publish_frames(config_path, token, frame))
            except client.RelayError as error:
                print("Publisher:", error)
        time.sleep(1)
        flags = [
            flag
            for name in cluster.list_nodes("relay")
            for flag in ("--directory", cluster.get_state_path(name))
        ]
        frame_count = len(cluster.run_command("audit", "--creator", 1, *flags).stdout.splitlines())
        print(f"the revoked relays received {frame_count} of 90 raw frames")
        require_condition(
            cluster.run_command("audit", "--creator", 2, *flags).stdout,
            "the audit log lacks the frames from before the revocation",
        )
        return frame_count > 0


if __name__ == "__main__":
    run_main(main)
