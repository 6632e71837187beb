"""`publish`, `subscribe` and `audit` against a real cluster."""
import importlib.util
import json
import random
import signal
import struct
import subprocess
from datetime import datetime, timedelta

import pytest

from cluster import SOURCE_DIRECTORY, wait_until

STAND_IN_PATH = SOURCE_DIRECTORY / "tests/reference/stand_in.py"
specification = importlib.util.spec_from_file_location("stand_in", STAND_IN_PATH)
stand_in = importlib.util.module_from_spec(specification)
specification.loader.exec_module(stand_in)


def create_frame(seed, column_count=4, row_count=3):
    """Return a random frame whose first tile is a stranger."""
    generator = random.Random(seed)
    tiles = [generator.randbytes(stand_in.TILE_BYTES) for _ in range(column_count * row_count)]
    tiles[0] = stand_in.FACE_MARKER + tiles[0][len(stand_in.FACE_MARKER):]
    return stand_in.encode_frame(column_count, tiles)


def split_frames(content):
    frames, offset = [], 0
    while offset < len(content):
        column_count, row_count = struct.unpack_from("<HH", content, offset + 8)
        size = stand_in.HEADER_BYTES + column_count * row_count * stand_in.TILE_BYTES
        frames.append(content[offset:offset + size])
        offset += size
    return frames


def count_verified_frames(inputs, outputs):
    """Assert that each input has one complete output, which is its processed version or black."""
    assert len(outputs) == len(inputs)
    verified_count = 0
    for input_frame, output_frame in zip(inputs, outputs):
        if any(b"".join(stand_in.decode_frame(output_frame)[1])):
            assert output_frame == stand_in.transform_frame(input_frame, None)
            verified_count += 1
    return verified_count


def start_subscriber(cluster, creator, *arguments):
    return cluster.start_command("subscribe", "--creator", creator, "--from", 0, "--wait", 60, *arguments,
                                 stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def read_records(path):
    """Return the complete JSON lines of a file that may still be written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def find_primary(cluster):
    return wait_until(lambda: next(
        (relay for relay in cluster.relays if relay.get_metric("relay_streams", state="active") > 0), None))


@pytest.mark.sanitized
def test_frames_from_a_pipe_come_back_processed(shared_cluster):
    inputs = [create_frame(index, 2 + index % 3, 3) for index in range(45)]
    subscriber = start_subscriber(shared_cluster, 1)
    shared_cluster.run_command("publish", "--creator", 1, "--input", "-", input=b"".join(inputs), text=False)
    output, error_output = subscriber.communicate(timeout=30)
    assert subscriber.returncode == 0, error_output
    assert count_verified_frames(inputs, split_frames(output)) >= 30


def test_publisher_resumes_after_its_pipe_stalls_inside_a_frame(shared_cluster):
    inputs = [create_frame(index, 20, 20) for index in range(20)]
    subscriber = start_subscriber(shared_cluster, 9)
    publisher = shared_cluster.start_command("publish", "--creator", 9, "--input", "-", stdin=subprocess.PIPE)
    publisher.stdin.write(inputs[0] + inputs[1][:100])
    publisher.stdin.flush()
    first_output = subscriber.stdout.read(len(inputs[0]))
    publisher.stdin.write(b"".join(inputs[1:])[100:])
    publisher.stdin.close()
    outputs = split_frames(first_output + subscriber.stdout.read())
    assert [publisher.wait(timeout=30), subscriber.wait(timeout=30)] == [0, 0]
    assert count_verified_frames(inputs, outputs) >= 10


def test_truncated_input_is_an_error_after_the_complete_frames(shared_cluster, tmp_path):
    inputs = [create_frame(index) for index in range(30)]
    inputs[20] = inputs[20][:-1] + bytes([inputs[20][-1] ^ 1])
    (tmp_path / "input").write_bytes(b"".join(inputs) + inputs[0][:100])
    subscriber = start_subscriber(shared_cluster, 2, "--format", "json")
    result = shared_cluster.run_command("publish", "--creator", 2, "--input", tmp_path / "input", check=False)
    assert result.returncode == 1 and f"inside the frame at byte {30 * len(inputs[0])}" in result.stderr
    records = [json.loads(line) for line in subscriber.communicate(timeout=30)[0].splitlines()]
    assert [record["sequence"] for record in records] == list(range(30))
    assert records[20]["reason"] == "invalid_input"


def test_ffmpeg_reads_y4m(shared_cluster, tmp_path):
    subscriber = start_subscriber(shared_cluster, 3, "--format", "y4m", "--output", tmp_path / "video.y4m")
    shared_cluster.run_command("publish", "--creator", 3, "--synthetic", "--frames", 30)
    assert subscriber.wait(30) == 0
    pixels = subprocess.run(["ffmpeg", "-v", "error", "-i", tmp_path / "video.y4m", "-f", "rawvideo", "-"],
                            capture_output=True, check=True).stdout
    assert len(pixels) == 30 * 128 * 96 and any(pixels)
    assert stand_in.FACE_MARKER not in pixels


def test_recordings_have_the_declared_rate_and_timestamps(shared_cluster, tmp_path):
    subscribers = [start_subscriber(shared_cluster, 12, "--format", name, "--output", tmp_path / name)
                   for name in ("y4m", "json")]
    shared_cluster.run_command("publish", "--creator", 12, "--synthetic", "--fps", 15, "--frames", 30)
    assert [subscriber.wait(30) for subscriber in subscribers] == [0, 0]
    duration = subprocess.check_output(["ffprobe", "-v", "error", "-show_entries", "format=duration", "-of",
                                        "csv=p=0", tmp_path / "y4m"])
    assert float(duration) == 2
    assert [record["timestamp_microseconds"] for record in read_records(tmp_path / "json")] == [
        round(index * 1e6 / 15) for index in range(30)]


@pytest.mark.parametrize("arguments, expected", [
    (["publish", "--creator", 4, "--synthetic", "--token", "invalid"], "UNAUTHORIZED"),
    (["publish", "--creator", 4, "--synthetic", "--bytes-per-second", 10**9], "NO_CAPACITY"),
    (["publish", "--creator", "four", "--synthetic"], "is not a decimal integer"),
    (["publish", "--creator", 4, "--synthetic", "--columns", 200, "--rows", 200], "maximum of 16384 tiles"),
    (["publish", "--creator", 4, "--input", "/dev/null"], "contains no frame"),
    (["subscribe", "--creator", 4, "--wait", 0], "creator 4 has no live stream"),
])
def test_refusal_names_its_cause(shared_cluster, arguments, expected):
    result = shared_cluster.run_command(*arguments, check=False)
    assert result.returncode == 1 and expected in result.stderr


def count_socket_bytes(node):
    """Return the bytes in the kernel's queues, at both ends, of the connections to `node`."""
    output = subprocess.check_output(
        ["ss", "-Htn", "state", "established", f"( src {node.address} or dst {node.address} )"], text=True)
    return sum(int(count) for line in output.splitlines() for count in line.split()[:2])


def has_queued_output(relay):
    """Return whether the relay holds 1 MiB frames that a subscriber with a blocked pipe cannot have taken."""
    # Beside the sockets, whose size varies, the subscriber holds up to 5 frames.
    return relay.get_metric("egress_bytes_total") - count_socket_bytes(relay) > 8 << 20


def test_relay_killed_in_the_middle_of_a_frame_leaves_no_partial_frame_and_no_gap(cluster, tmp_path):
    inputs = [create_frame(index, 64, 64) for index in range(40)]
    (tmp_path / "input").write_bytes(b"".join(inputs))
    subscriber = start_subscriber(cluster, 1)
    publisher = cluster.start_command("publish", "--creator", 1, "--input", tmp_path / "input", "--fps", 10)
    primary = find_primary(cluster)
    # Nothing reads the subscriber's pipe, so its socket fills and the relay's write stops inside a frame.
    wait_until(lambda: has_queued_output(primary))
    primary.kill()
    output, error_output = subscriber.communicate(timeout=30)
    assert (publisher.wait(30), subscriber.returncode) == (0, 0), error_output
    assert b"not_retained" in error_output, "the relay had written every frame when it was killed"
    assert count_verified_frames(inputs, split_frames(output)) >= 15


def test_audit_log_matches_the_output_across_relay_threads_and_a_drain(start_cluster, tmp_path):
    cluster = start_cluster(settings=f'[relay]\nthread_count = 2\naudit_directory = "{tmp_path}/audit"')
    subscriber = start_subscriber(cluster, 1, "--format", "json", "--output", tmp_path / "output")
    publisher = cluster.start_command("publish", "--creator", 1, "--synthetic")
    wait_until(lambda: len(read_records(tmp_path / "output")) > 15)
    assert find_primary(cluster).drain() == 0
    publisher.send_signal(signal.SIGTERM)
    assert (publisher.wait(30), subscriber.wait(30)) == (0, 0)
    outputs = read_records(tmp_path / "output")

    def query_audit_log(*arguments):
        result = cluster.run_command("audit", "--directory", tmp_path / "audit", "--stream",
                                     outputs[0]["stream_id"], *arguments)
        return sorted(map(json.loads, result.stdout.splitlines()), key=lambda record: record["sequence"])
    wait_until(lambda: sum("is_hedged" not in record for record in query_audit_log()) == len(outputs))
    records = query_audit_log()
    assert len({record["relay"] for record in records}) == 2
    for output in outputs:
        del output["timestamp_microseconds"]  # The subscriber derives it from the sequence number.
        has_record = any(output.items() <= record.items() for record in records)
        assert has_record or output["reason"] == "not_retained"

    # Frames that waited for a delayed one are emitted together, so a window may hold several records.
    # Printed times are truncated to microseconds, so one that equals the window's end is after it.
    times = [datetime.fromisoformat(record["time"]) for record in records]
    for window_ms in (1, 50):
        window = timedelta(milliseconds=window_ms)
        expected = [record for record, time in zip(records, times) if -window <= time - times[10] < window]
        assert len(expected) < len(records)
        assert query_audit_log("--time", records[10]["time"], "--window-ms", window_ms) == expected
