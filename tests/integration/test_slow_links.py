"""Publishers and viewers behind a link with delay, loss, a bandwidth cap or a changing address."""
import json
import subprocess
import sys
import threading
import time

import pytest

from cluster import BINARY, start_child, wait_until
from network_link import NetworkLink, run_in_network_namespace
from python_client_support import CLIENT_DIRECTORY
from test_streams import find_primary

# The same two jobs as `publish --synthetic` and `subscribe --format json`, with the same messages.
PYTHON_CLIENT = """
import asyncio, json, sys, time
from privacy_relay import Cluster, Publisher, Subscriber, encode_frame
action, config_path, token, frame_count = sys.argv[1:]
cluster = Cluster.from_config(config_path)

async def publish():
    async with Publisher(cluster, 1, token) as publisher:
        print("publishing stream", file=sys.stderr, flush=True)
        start_time = time.monotonic()
        for index in range(int(frame_count)):
            await asyncio.sleep(start_time + index / 30 - time.monotonic())
            publisher.publish_frame(encode_frame(8, 6, bytes(8 * 6 * 256)))
            if rate := publisher.uplink_bytes_per_second:
                print(f"the uplink carries only {rate:.0f} bytes/s", file=sys.stderr, flush=True)

async def subscribe():
    async with Subscriber(cluster, 1, token, first_sequence=0) as subscriber:
        async for frame in subscriber:
            reason = {"reason": frame.black_reason.name.lower()} if frame.is_black else {}
            print(json.dumps({"sequence": frame.sequence, **reason}), flush=True)

asyncio.run(globals()[action]())
"""
both_languages = pytest.mark.parametrize("language", ["cpp", "python"])


class Client:
    """A publisher or viewer of creator 1. `lines` and `error_lines` have each line's arrival time."""

    def __init__(self, cluster, action, frame_count=0, language="cpp", link=None, options=()):
        if language == "python":
            arguments = ["env", f"PYTHONPATH={CLIENT_DIRECTORY}", sys.executable, "-c", PYTHON_CLIENT, action,
                         cluster.config_path, cluster.issue_token(action, 1), frame_count]
        else:
            arguments = [BINARY, action, "--config", cluster.config_path, "--creator", 1, *options]
            arguments += (["--synthetic", "--frames", frame_count] if action == "publish"
                          else ["--format", "json", "--from", 0])
        self.process = start_child([*(link.prefix if link else []), *arguments], text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.lines, self.error_lines = [], []
        self.threads = [threading.Thread(target=self.record_lines, args=pair, daemon=True) for pair in
                        ((self.process.stdout, self.lines), (self.process.stderr, self.error_lines))]
        for thread in self.threads:
            thread.start()

    @staticmethod
    def record_lines(pipe, lines):
        for line in pipe:
            lines.append((time.monotonic(), line))

    def wait_for_message(self, text):
        return wait_until(lambda: next((entry for entry in self.error_lines if text in entry[1]), None),
                          description=f"{text!r} in {self.error_lines}")

    def wait_for_success(self):
        self.process.wait(90)
        for thread in self.threads:
            thread.join()
        assert self.process.returncode == 0, self.error_lines

    def get_frames(self, frame_count):
        self.wait_for_success()
        frames = [{"time": arrival_time, **json.loads(line)} for arrival_time, line in self.lines]
        assert [frame["sequence"] for frame in frames] == list(range(frame_count))
        return frames


@both_languages
@run_in_network_namespace
def test_slow_uplink_bounds_the_delay_and_tells_the_application(request, start_cluster, language):
    cluster = start_cluster()
    link = NetworkLink(round_trip=0.06, loss_ratio=0.002, uplink_bytes_per_second=150_000)
    publisher = Client(cluster, "publish", 420, language, link)
    open_time, _ = publisher.wait_for_message("publishing stream")
    viewer = Client(cluster, "subscribe")
    time.sleep(9)
    link.uplink_bytes_per_second, link.loss_ratio = None, 0
    publisher.wait_for_message("the uplink carries only")
    frames = viewer.get_frames(420)
    delays = [frame["time"] - open_time - frame["sequence"] / 30 for frame in frames if "reason" not in frame]
    print(f"{len(delays)} verified frames; maximum delay {max(delays):.2f} s")
    assert max(delays) < 3
    assert sum("reason" not in frame for frame in frames[90:270]) > 30
    assert "rate_limited" not in {frame.get("reason") for frame in frames}
    assert "expired" not in {frame.get("reason") for frame in frames[-30:]}


@both_languages
@run_in_network_namespace
def test_publisher_keeps_a_standby_connection_over_a_long_round_trip(request, start_cluster, language):
    cluster = start_cluster()
    link = NetworkLink(round_trip=0.25)
    publisher = Client(cluster, "publish", 300, language, link)
    publisher.wait_for_message("publishing stream")
    viewer = Client(cluster, "subscribe")
    time.sleep(4)
    link.stall_end_time = time.monotonic() + 0.4
    time.sleep(2.5)
    assert {relay.address for relay in cluster.relays} <= set(link.list_peer_addresses())
    find_primary(cluster).kill()
    black_count = sum("reason" in frame for frame in viewer.get_frames(300)[150:])
    print(f"{black_count} black frames")
    assert black_count < 20


@both_languages
@run_in_network_namespace
def test_viewer_continues_after_its_address_changes(request, start_cluster, language):
    cluster = start_cluster()
    link = NetworkLink(round_trip=0.02)
    Client(cluster, "publish", 210).wait_for_message("publishing stream")
    viewer = Client(cluster, "subscribe", language=language, link=link)
    wait_until(lambda: len(viewer.lines) > 60)
    link.set_client_address(3)
    frames = viewer.get_frames(210)
    gap = max(later["time"] - earlier["time"] for earlier, later in zip(frames, frames[1:]))
    print(f"longest gap {gap:.2f} s")
    assert gap < 2


def test_unreachable_relay_is_named_with_the_cause(start_cluster):
    cluster = start_cluster()
    for relay in cluster.relays:
        relay.kill()
        # No node listens on this loopback address.
        relay.start("--advertise", relay.address.replace(".1:", ".9:"))
        relay.wait_until_ready()
    publisher = Client(cluster, "publish", 30)
    assert "refused" in publisher.wait_for_message("cannot reach relay 127.0.0.9:")[1]
    publisher.process.kill()


def test_token_file_is_read_for_each_request(cluster, tmp_path):
    token_path = tmp_path / "token"
    token_path.write_bytes(b"\xef\xbb\xbf" + cluster.issue_token("subscribe", 1).encode() + b"\r\n")
    viewer = Client(cluster, "subscribe", options=["--token-file", token_path, "--wait", 60])
    time.sleep(1)
    assert viewer.process.poll() is None, viewer.error_lines
    token_path.write_text(cluster.issue_token("subscribe", 2))
    viewer.wait_for_message("UNAUTHORIZED")
