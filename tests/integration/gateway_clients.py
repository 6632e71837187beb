"""A phone and a viewer that record when each frame of a CodedClip passes. ffmpeg speaks their protocols."""
import contextlib
import heapq
import itertools
import math
import random
import subprocess
import threading
import time

from cluster import start_child
from coded_clip import AUDIO_TAG, CYCLE_SECONDS, FLV_HEADER, VIDEO_TAG, Tag, decode_sounds, read_tags

FFMPEG = ["ffmpeg", "-nostdin", "-v", "error", "-probesize", 32, "-analyzeduration", 1]
# With these, ffmpeg passes FLV between a pipe and RTMP without parsing or delaying it.
RAW_INPUT = ["-f", "data", "-raw_packet_size", 1 << 16, "-i"]
RAW_OUTPUT = ["-map", 0, "-c", "copy", "-flush_packets", 1, "-f", "data"]


class Phone:
    """Sends the clip in real time, and after a disconnection connects again with its next key frame.

    Frame numbers count from `start_time`, also while it is not connected. `sound_lag_seconds` delays the
    sending of the sound, or if negative of the pictures, as a phone's encoders do. It changes no timestamp.
    """

    def __init__(self, clip, url, start_time, log_path, sound_lag_seconds=0):
        self.clip, self.url, self.start_time, self.log_path = clip, url, start_time, log_path
        self.lags = {AUDIO_TAG: max(0, sound_lag_seconds), VIDEO_TAG: max(0, -sound_lag_seconds)}
        self.send_times = {}  # By frame number.
        self.connection_times = []
        self.stall_end_time = self.corruption_end_time = 0
        self.is_stopped = False
        self.process = None
        self.thread = threading.Thread(target=self.run_connections, daemon=True)
        self.thread.start()

    def stop(self):
        self.is_stopped = True
        self.disconnect()
        self.thread.join()

    def disconnect(self):
        if self.process:
            self.process.kill()

    def run_connections(self):
        arguments = (["-f", "flv", "-i", "-", "-c", "copy", "-flush_packets", 1, "-max_interleave_delta", 1,
                      "-pes_payload_size", 0, "-f", "mpegts"] if self.url.startswith("srt")
                     else [*RAW_INPUT, "-", *RAW_OUTPUT])
        while not self.is_stopped:
            period = self.clip.key_frame_seconds
            unsent_seconds = (max(self.send_times, default=-1) + 1) / self.clip.frame_rate
            start_seconds = period * math.ceil(
                max(time.monotonic() - self.start_time - 0.1, unsent_seconds) / period)
            time.sleep(max(0, self.start_time + start_seconds - time.monotonic()))
            with self.log_path.open("a") as log, contextlib.suppress(BrokenPipeError), start_child(
                    [*FFMPEG, *arguments, self.url], stdin=subprocess.PIPE, stderr=log) as self.process:
                self.connection_times.append(time.monotonic())
                self.send_tags(start_seconds)
                self.process.kill()

    def generate_tags(self, tag_type, start_seconds):
        """Yield the scheduled time of sending, the time since frame 0, and the tag."""
        for cycle in itertools.count(start_seconds // CYCLE_SECONDS):
            for tag in self.clip.tags:
                if tag.type == tag_type and (seconds := cycle * CYCLE_SECONDS + tag.seconds) >= start_seconds:
                    yield self.start_time + seconds + self.lags[tag_type], seconds, tag

    def send_tags(self, start_seconds):
        self.process.stdin.write(FLV_HEADER + b"".join(tag.encode() for tag in self.clip.header_tags))
        # The video is first among equal times, because ffmpeg maps only the tracks that it has probed.
        tag_types = sorted({tag.type for tag in self.clip.tags}, reverse=True)
        tracks = (self.generate_tags(tag_type, start_seconds) for tag_type in tag_types)
        for send_time, seconds, tag in heapq.merge(*tracks, key=lambda entry: entry[0]):
            time.sleep(max(0, max(send_time, self.stall_end_time) - time.monotonic()))
            if self.is_stopped:
                return
            if tag.type == VIDEO_TAG:
                self.send_times[round(seconds * self.clip.frame_rate)] = time.monotonic()
            body = tag.body
            if time.monotonic() < self.corruption_end_time:
                generator = random.Random(seconds)
                body = body[:generator.choice([2, 5, 10, 14])] + generator.randbytes(len(body))
            self.process.stdin.write(Tag(tag.type, seconds - start_seconds, body).encode())
            self.process.stdin.flush()


class Viewer:
    """Records an RTMP, RTMPS, HLS or RTSP URL to the FLV file `path`. It never connects again.

    From RTSP it takes the Opus track, and aligns the tracks by the same sender reports that WebRTC has.
    """

    def __init__(self, url, path):
        self.path = path
        self.tags = []  # With the first two bytes of each body.
        arguments = [*RAW_INPUT, url, *RAW_OUTPUT]
        probe_options = ["-probesize", 1 << 20, "-analyzeduration", 1_500_000]
        if url.startswith("rtsp"):
            arguments = [*probe_options, "-rtsp_transport", "tcp", "-i", url, "-map", "0:v", "-map", "0:a:1",
                         "-c:v", "copy", "-c:a", "aac", "-f", "flv"]
        elif url.startswith("https"):
            arguments = [*probe_options, "-i", url, "-map", "0:v", "-map", "0:a:0", "-c", "copy", "-f", "flv"]
        self.process = start_child([*FFMPEG, *arguments, "-"], stdout=subprocess.PIPE)
        self.thread = threading.Thread(target=self.record_tags, daemon=True)
        self.thread.start()

    def record_tags(self):
        with self.path.open("wb") as file:
            file.write(FLV_HEADER)
            for tag in read_tags(self.process.stdout):
                self.tags.append(Tag(tag.type, tag.seconds, tag.body[:2], time.monotonic()))
                file.write(tag.encode())

    def decode_recording(self, clip):
        return clip.decode_pictures(self.path, self.tags), decode_sounds(self.path, self.tags)

    def is_connected(self):
        return self.thread.is_alive()

    def stop(self):
        self.process.kill()
        self.thread.join()
        self.process.wait()
