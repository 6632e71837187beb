#!/usr/bin/python3
"""Broadcasts through a gateway under random faults, and judges P1 to P5 from what the viewers decode.

It exits with 1 after a violation, and then keeps the logs and the recordings.
"""
import argparse
import contextlib
import dataclasses
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, wait_until
from coded_clip import KEY_FRAME_SECONDS, CodedClip
from gateway_browser import BrowserPhone, BrowserViewer
from gateway_clients import Phone, Viewer
from gateway_history import History, Interval, judge_history, judge_playback
from gateway_support import Gateway
from video_support import IMAGE_DIRECTORY, MODEL_DIRECTORY, YUNET_DIRECTORY

FIRST_CREATOR = 42
RELAY_COUNT, WORKER_COUNT = 2, 3
QUARANTINE_LIMIT_SECONDS = 2
FAULT_SECONDS = (0.3, 1, 3)
# Until the phone's next key frame, and the gateway's first picture from it.
RECONNECTION_SECONDS = 2 * KEY_FRAME_SECONDS + 1


@dataclasses.dataclass
class Options:
    seed: int = 1
    creator_count: int = 2
    protocol: str = "rtmps"
    sound_lag_seconds: float = 0  # That of Phone.
    extra_viewers: tuple = ()  # Of "browser", "opus" and "hls".


class Check:
    """Each method inject_NAME(creator, seconds) is a fault, and returns once it has been repaired."""

    def __init__(self, gateway, clip, options):
        self.gateway, self.cluster, self.clip, self.options = gateway, gateway.cluster, clip, options
        self.random = random.Random(options.seed)
        self.creators = range(FIRST_CREATOR, FIRST_CREATOR + options.creator_count)
        self.histories = {creator: History(clip.frame_rate) for creator in self.creators}
        self.extra_viewers = {}  # Of the first creator.
        self.phones, self.viewers, self.violations, self.quarantine_seconds = {}, {}, [], []
        self.is_finished = threading.Event()
        self.start_time = time.monotonic()

    @classmethod
    def list_faults(cls):
        return [name.removeprefix("inject_") for name in vars(cls) if name.startswith("inject_")]

    def run_faults(self, faults, idle_seconds=1):
        """`faults` yields names. Return the violations and the figures."""
        hls_viewer = threading.Thread(target=self.poll_playlist)
        try:
            with self.record_interval("outages", self.creators, "start"):
                self.start_clients()
            hls_viewer.start()
            for name in faults:
                self.wait_until_healthy()
                time.sleep(idle_seconds)
                creator, seconds = self.random.choice(self.creators), self.random.choice(FAULT_SECONDS)
                print(f"{time.monotonic() - self.start_time:7.2f} s: {name}, "
                      f"creator {creator}, {seconds} s", flush=True)
                with self.record_interval("faults", self.creators, name):
                    getattr(self, f"inject_{name}")(creator, seconds)
            time.sleep(idle_seconds + 2)
            self.violations += [f"the viewer {name} was disconnected"
                                for name, viewer in (self.viewers | self.extra_viewers).items()
                                if not viewer.is_connected()]
        finally:
            self.is_finished.set()
            for history in self.histories.values():
                history.outages.append(Interval("end", time.monotonic()))
            for client in (*self.viewers.values(), *self.extra_viewers.values(), *self.phones.values()):
                client.stop()
        hls_viewer.join()
        return self.judge_histories()

    def start_clients(self):
        for creator in self.creators:
            self.register_face(creator)
        for creator in self.creators:
            self.phones[creator] = self.start_phone(creator)
            self.wait_for_stream(creator, 0)
            self.viewers[creator] = Viewer(self.gateway.format_watch_url(creator),
                                           self.cluster.directory / f"viewer-{creator}.flv")
        wait_until(lambda: all(len(viewer.tags) > 10 for viewer in self.viewers.values()))
        for name in self.options.extra_viewers:
            self.extra_viewers[name] = self.start_extra_viewer(name)

    def start_extra_viewer(self, name):
        if name == "browser":
            return BrowserViewer(self.gateway.format_page_url("viewer"), self.cluster.directory / "profile")
        port, token = self.gateway.config["loopback_port"] + 1, self.cluster.issue_token("subscribe", 42)
        url = (self.gateway.format_watch_url(protocol="hls") if name == "hls"
               else f"rtsp://127.0.0.1:{port}/live/42?token={token}")
        return Viewer(url, self.cluster.directory / f"{name}.flv")

    def start_phone(self, creator):
        if self.options.protocol == "whip":
            return BrowserPhone(self.clip, self.gateway.format_page_url("phone", "publish", creator),
                                self.cluster.directory / f"phone-profile-{creator}")
        is_srt = self.options.protocol == "srt"
        url = self.gateway.format_srt_url(creator) if is_srt else self.gateway.format_push_url(creator)
        return Phone(self.clip, url, self.start_time, self.cluster.directory / "phones.log",
                     self.options.sound_lag_seconds)

    def poll_playlist(self):
        """An HLS viewer has no connection, and gives up if its requests fail."""
        playlist_uri = self.gateway.start_hls_session(FIRST_CREATOR)[-1]
        while not self.is_finished.wait(0.5):
            if self.gateway.request_hls(playlist_uri, FIRST_CREATOR).status != 200:
                self.violations.append("an HLS viewer was refused")

    def judge_histories(self):
        figures = {"quarantines in s": self.quarantine_seconds}
        with ThreadPoolExecutor() as executor:
            recordings = {creator: executor.submit(viewer.decode_recording, self.clip)
                          for creator, viewer in self.viewers.items()}
        for creator, history in self.histories.items():
            phone = self.phones[creator]
            history.start_time, history.send_times = phone.start_time, phone.send_times
            history.connection_times = phone.connection_times
            history.pictures, history.sounds = recordings[creator].result()
            verdict = judge_history(history)
            self.violations += [f"creator {creator}, {violation}" for violation in verdict.violations]
            figures[f"creator {creator}"] = verdict.figures
        for name, viewer in self.extra_viewers.items():
            pictures, sounds = viewer.decode_recording(self.clip)
            verdict = judge_playback(
                dataclasses.replace(self.histories[FIRST_CREATOR], pictures=pictures, sounds=sounds))
            self.violations += [f"{name}, {violation}" for violation in verdict.violations]
            figures[name] = verdict.figures
        return self.violations, figures

    @contextlib.contextmanager
    def record_interval(self, kind, creators, name=""):
        interval = Interval(name, time.monotonic())
        for creator in creators:
            getattr(self.histories[creator], kind).append(interval)
        yield
        interval.end_time = time.monotonic()

    def register_face(self, creator):
        self.cluster.run_command("face", "register", "--creator", creator, IMAGE_DIRECTORY / "collins.jpg")

    def count_streams(self, creator):
        return self.gateway.node.log_path.read_text().count(f"of creator {creator} is live")

    def wait_for_stream(self, creator, previous_count):
        wait_until(lambda: self.count_streams(creator) > previous_count, 60, f"a stream of creator {creator}")
        self.gateway.wait_for_frames(2 * len(self.phones))

    def count_healthy_workers(self):
        return {relay.get_metric("healthy_workers") for relay in self.cluster.relays}

    def wait_until_healthy(self):
        wait_until(lambda: self.count_healthy_workers() == {WORKER_COUNT}, 120, "healthy workers")

    @contextlib.contextmanager
    def expect_reconnection(self, creators):
        """The phones of `creators` lose their streams inside the block, and can connect again after it."""
        stream_counts = {creator: self.count_streams(creator) for creator in creators}
        with self.record_interval("outages", creators):
            yield
            for creator in creators:
                self.histories[creator].restarts.append(time.monotonic())
            for creator, count in stream_counts.items():
                self.wait_for_stream(creator, count)
            time.sleep(1)  # The frames that queued during the connection.

    @contextlib.contextmanager
    def expect_outage(self, creators):
        """The streams may end, or their frames may queue, inside the block."""
        with self.record_interval("outages", creators):
            yield
            time.sleep(RECONNECTION_SECONDS)

    @contextlib.contextmanager
    def force_black(self, creator):
        with self.record_interval("outages", [creator]):
            self.cluster.run_command("admin", "force-black", creator)
            with self.record_interval("forced_black", [creator]):
                yield
            self.cluster.run_command("admin", "force-black", creator, "--undo")

    @contextlib.contextmanager
    def fail_relay(self):
        relay = max(self.cluster.relays, key=self.measure_frame_count)
        yield relay
        relay.wait_until_ready()
        # The next fault needs it as a standby again.
        wait_until(lambda: all(stream.get("standby") for stream in self.list_streams()), 60, "the standbys")
        time.sleep(2)

    @staticmethod
    def measure_frame_count(relay):
        previous_count = relay.get_metric("verified_frames_total")
        time.sleep(0.25)
        return relay.get_metric("verified_frames_total") - previous_count

    def list_streams(self):
        return self.cluster.find_leader().get_json("/v1/streams")["streams"]

    def inject_nothing(self, creator, seconds):
        time.sleep(seconds)

    def inject_lying_worker(self, creator, seconds):
        worker = self.random.choice(self.cluster.workers)
        worker.set_fault(self.random.choice(["echo", "stale", "no_model", "skip_face", "garbage"]))
        start_time = time.monotonic()
        wait_until(lambda: self.count_healthy_workers() == {WORKER_COUNT - 1})
        self.quarantine_seconds.append(round(time.monotonic() - start_time, 2))
        if self.quarantine_seconds[-1] > QUARANTINE_LIMIT_SECONDS:
            self.violations.append(f"P3: a quarantine took {self.quarantine_seconds[-1]} s")
        time.sleep(seconds)
        worker.set_fault("none")

    def inject_lying_workers(self, creator, seconds):
        with self.expect_outage(self.creators):
            mode = self.random.choice(["echo", "stale", "no_model", "skip_face"])
            for worker in self.cluster.workers:
                worker.set_fault(mode)
            time.sleep(seconds)
            for worker in self.cluster.workers:
                worker.set_fault("none")
            self.wait_until_healthy()

    def inject_relay_kill(self, creator, seconds):
        with self.fail_relay() as relay:
            relay.kill()
            time.sleep(seconds)
            relay.start()

    def inject_relay_pause(self, creator, seconds):
        with self.fail_relay() as relay:
            relay.pause()
            time.sleep(seconds)
            relay.resume()

    def inject_relay_partition(self, creator, seconds):
        with self.fail_relay() as relay:
            relay.set_partitioned(True)
            time.sleep(seconds)
            relay.set_partitioned(False)

    def inject_gateway_kill(self, creator, seconds):
        with self.expect_reconnection(self.creators):
            self.gateway.node.kill()
            time.sleep(seconds)
            self.gateway.node.start()
            self.gateway.node.wait_until_ready()

    def inject_gateway_pause(self, creator, seconds):
        with self.expect_outage(self.creators):
            self.gateway.node.pause()
            with self.force_black(creator):
                time.sleep(seconds)
                self.gateway.node.resume()
                time.sleep(1)

    def inject_gateway_partition(self, creator, seconds):
        with self.expect_outage(self.creators):
            self.gateway.node.set_partitioned(True)
            with self.force_black(creator):
                time.sleep(seconds)
                self.gateway.node.set_partitioned(False)
                time.sleep(1)

    def select_codec(self, creator):
        name = self.random.choice(["decode", "encode"])
        return name, self.gateway.find_codec_pid(creator, f"gateway-{name}")

    def inject_codec_kill(self, creator, seconds):
        name, pid = self.select_codec(creator)
        message = f"of creator {creator} has failed: the {name}r was ended by signal 9"
        previous_count = self.gateway.node.log_path.read_text().count(message)
        with self.expect_reconnection([creator]):
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: self.gateway.node.log_path.read_text().count(message) > previous_count,
                       description=message)

    def inject_codec_pause(self, creator, seconds):
        _, pid = self.select_codec(creator)
        with self.expect_outage([creator]):
            os.kill(pid, signal.SIGSTOP)
            with self.force_black(creator):
                time.sleep(seconds)
                with contextlib.suppress(ProcessLookupError):  # The gateway ends an encoder after 3 s.
                    os.kill(pid, signal.SIGCONT)
                time.sleep(1)

    def inject_malformed_input(self, creator, seconds):
        with self.record_interval("corruptions", [creator]), self.expect_outage([creator]):
            self.phones[creator].corruption_end_time = time.monotonic() + seconds
            time.sleep(seconds)

    def inject_phone_stall(self, creator, seconds):
        with self.expect_outage([creator]):
            self.phones[creator].stall_end_time = time.monotonic() + seconds
            time.sleep(seconds)

    def inject_phone_disconnection(self, creator, seconds):
        with self.expect_reconnection([creator]):
            self.phones[creator].disconnect()

    def inject_force_black(self, creator, seconds):
        with self.force_black(creator):
            time.sleep(seconds)

    def inject_face_deletion(self, creator, seconds):
        # A registration is not instantaneous, and a relay's frames are black while it awaits the change.
        with self.record_interval("outages", [creator]):
            self.cluster.run_command("face", "delete", "--creator", creator)
            with self.record_interval("deleted_face", [creator]):
                time.sleep(seconds)
            self.register_face(creator)

    def inject_excess_phone(self, creator, seconds):
        """P5: the gateway is full."""
        phone = self.start_phone(99)
        wait_until(lambda: len(phone.connection_times) > 1 or self.count_streams(99))
        phone.stop()
        if self.count_streams(99):
            self.violations.append("P5: a full gateway has admitted a phone")


def start_gateway(start_cluster, frame_rate, stream_count, policy="creator_only"):
    """It uses SFace if PRIVACY_RELAY_MODEL_DIRECTORY is set, and otherwise dlib."""
    return Gateway(start_cluster, f"sound = true\nmax_stream_count = {stream_count}\ncore_count = 64",
                   relays=RELAY_COUNT, frame_rate=frame_rate, policy=policy,
                   model_directory=YUNET_DIRECTORY or MODEL_DIRECTORY,
                   detector="sface" if YUNET_DIRECTORY else "dlib")


def generate_faults(names, seed, seconds, warm_up_seconds=0):
    """Yield `names` in one random order after another, for `seconds`."""
    time.sleep(warm_up_seconds)
    generator, end_time = random.Random(seed), time.monotonic() + seconds
    while True:
        for name in generator.sample(names, len(names)):
            if time.monotonic() > end_time:
                return
            yield name


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=Check.list_faults(), default=Check.list_faults())
    parser.add_argument("--warm-up-seconds", type=float, default=0, help="before the first fault")
    parser.add_argument("--idle-seconds", type=float, default=1, help="before each fault")
    parser.add_argument("--fps", type=int, choices=[10, 15, 25, 30], default=15)
    parser.add_argument("--height", type=int, choices=[360, 720], default=360)
    parser.add_argument("--policy", choices=["creator_only", "strangers"], default="creator_only")
    parser.add_argument("--protocol", choices=["rtmps", "srt", "whip"], default="rtmps",
                        help="whip uses Chromium, and supports no fault of the phone")
    parser.add_argument("--creators", type=int, default=2)
    parser.add_argument("--sound-lag-ms", type=float, default=0,
                        help="by which the phones send sound after its picture; it may be negative")
    parser.add_argument("--extra-viewers", nargs="+", choices=["browser", "opus", "hls"], default=(),
                        help="beside RTMPS; opus has WebRTC's track and timing without a browser's buffers")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="gateway-check-"))
    print(f"directory: {directory}", flush=True)
    with contextlib.ExitStack() as stack:
        def start_cluster(**options):
            cluster = Cluster(directory, **options)
            stack.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            stack.callback(cluster.stop)
            cluster.start()
            return cluster
        clip = CodedClip(directory, arguments.fps, arguments.height)
        clip.raw_path.unlink()
        gateway = start_gateway(start_cluster, arguments.fps, arguments.creators, arguments.policy)
        options = Options(arguments.seed, arguments.creators, arguments.protocol,
                          arguments.sound_lag_ms / 1000, arguments.extra_viewers)
        check = Check(gateway, clip, options)
        faults = generate_faults(arguments.faults, arguments.seed, arguments.seconds,
                                 arguments.warm_up_seconds)
        violations, figures = check.run_faults(faults, arguments.idle_seconds)
    print(*violations, json.dumps(figures), f"{len(violations)} violations", sep="\n")
    if not violations:
        shutil.rmtree(directory)
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
