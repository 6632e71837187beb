"""Field cases: SIGTERM and SIGKILL under load."""
import base64
import contextlib
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import wait_until
from test_streams import read_records, stand_in, start_subscriber
from wire_client import Connection, ServerError, Stream, Viewer

STRANGER_TEXT = b"StrangerIdentity"
BACKGROUND_TEXT = b"BackgroundPixels"


def list_encodings(text):
    """A tile repeats its 16-byte `text`, so one repetition is aligned with a base64 group."""
    return [text, text.hex().encode(), text.hex().upper().encode(), base64.b64encode(text[:15])]


def contains_text(content, text):
    return any(encoding in content for encoding in list_encodings(text))


def find_files(directory, text):
    result = subprocess.run(["grep", "-rlaF", "-f", "-", directory], input=b"\n".join(list_encodings(text)),
                            capture_output=True)
    assert result.returncode in (0, 1), result.stderr
    return result.stdout.decode().split()


def read_until_closed(connection):
    content = bytearray()
    with contextlib.suppress(OSError):
        while chunk := connection.reader.read1():
            content += chunk
    return content


def test_no_stranger_is_in_egress_logs_responses_or_files_after_sigkill(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("SPDLOG_LEVEL", "trace")
    cluster = start_cluster(settings=f'[relay]\naudit_directory = "{tmp_path}/audit"')
    stranger_tile = stand_in.FACE_MARKER + (STRANGER_TEXT * 16)[len(stand_in.FACE_MARKER):]
    frame = stand_in.encode_frame(32, [stranger_tile, BACKGROUND_TEXT * 16] * 256)
    stream = Stream(cluster, 1, frame_bytes=len(frame))
    stream.publish_until_verified(frame)

    responses = []
    leader, token = cluster.find_leader(), cluster.issue_token("admin")

    def fetch_verified_picture():
        responses.append(leader.send_request("GET", "/v1/creators/1/picture", token=token).body)
        return contains_text(responses[-1], BACKGROUND_TEXT)
    with ThreadPoolExecutor() as executor:
        picture = executor.submit(wait_until, fetch_verified_picture)
        stream.publish_until(picture.done, frame)
        assert picture.result()

    # Unprocessed tiles also reach the error paths: wrong results, invalid frames and malformed messages.
    cluster.workers[0].set_fault("echo")
    cluster.workers[1].set_fault("skip_face")
    stream.publish_frames([frame, frame[:-1], frame[4:]] * 5)
    for node, name in [(stream.relay, "InputFrame"), (stream.relay, "PublishOpen"), (leader, "AdmitRequest")]:
        connection = Connection(cluster, node.address)
        connection.send_body(name, stranger_tile)
        with pytest.raises(ServerError, match="MALFORMED") as error:
            connection.receive_message()
        responses.append(str(error.value).encode())
    stream.publish_until_verified(frame)
    for node in cluster.nodes:
        stream.publish_frames([frame])  # The relay disconnects a publisher that is silent for 10 s.
        for path in ("/", "/healthz", "/readyz", "/metrics", "/debug/stats", "/v1/status", "/v1/workers",
                     "/v1/relays", "/v1/streams", "/v1/overrides"):
            responses.append(node.send_request("GET", path, token=token, role="admin").body)

    # This viewer does not read, so the relay's write is incomplete when the relay is killed.
    stream.wait_for_outputs()
    first_sequence = len(stream.inputs)
    blocked_viewer = Viewer(cluster, stream.placement, stream.relay.address, first_sequence)

    def count_egress_bytes():
        return sum(len(output.frame) for output in stream.outputs[first_sequence:])
    stream.publish_until(lambda: count_egress_bytes() > 8 << 20, frame)
    stream.publish_frames([frame], interval=0)
    for node in [stream.relay, *cluster.workers]:
        node.kill()
    partial_egress = read_until_closed(blocked_viewer.connection)
    assert len(partial_egress) < count_egress_bytes(), "the relay had written every frame"
    assert contains_text(partial_egress, BACKGROUND_TEXT)
    assert not contains_text(partial_egress, STRANGER_TEXT)
    assert not any(contains_text(output.frame, STRANGER_TEXT) for output in stream.outputs)
    assert not any(contains_text(response, STRANGER_TEXT) for response in responses)

    for node in cluster.nodes:
        node.kill()
    assert any(path.stat().st_size for path in tmp_path.glob("audit/*.sqlite*"))
    assert find_files(cluster.directory, STRANGER_TEXT) == []
    # The control file shows that the search finds a tile in base64 at an unaligned offset.
    (tmp_path / "control").write_bytes(base64.b64encode(b"x" + stranger_tile))
    assert find_files(tmp_path, STRANGER_TEXT) == [str(tmp_path / "control")]


@pytest.mark.parametrize("role", ["relay", "worker"])
def test_sigterm_fails_readiness_moves_work_and_blanks_nothing(cluster, tmp_path, role):
    paths = {creator: tmp_path / f"{creator}.json" for creator in range(1, 5)}
    subscribers = [start_subscriber(cluster, creator, "--format", "json", "--output", path)
                   for creator, path in paths.items()]
    publishers = [cluster.start_command("publish", "--creator", creator, "--synthetic") for creator in paths]

    def wait_for_frames():
        """Wait for 30 more frames of each stream, and return the frame counts."""
        counts = {path: len(read_records(path)) + 30 for path in paths.values()}
        wait_until(lambda: all(len(read_records(path)) >= count for path, count in counts.items()))
        return counts
    first_sequences = wait_for_frames()

    # This publisher does not move by itself, so its relay cannot exit before readiness is checked.
    held_stream = Stream(cluster, 5)
    if role == "relay":
        node = held_stream.relay
        wait_until(lambda: node.get_metric("relay_streams", state="active") > 1)
    else:
        node = max(cluster.workers, key=lambda worker: worker.get_json("/debug/stats")["real_frame_count"])
    assert node.is_ready()
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: node.send_request("GET", "/readyz").status == 503)
    held_stream.finish()
    held_stream.publisher.close()
    held_stream.viewer.connection.close()
    assert node.wait_for_exit() == 0

    wait_for_frames()
    for publisher in publishers:
        publisher.terminate()
    assert [process.wait(30) for process in publishers + subscribers] == [0] * 8
    for path, first_sequence in first_sequences.items():
        records = read_records(path)
        assert [record["sequence"] for record in records] == list(range(len(records)))
        assert [record for record in records[first_sequence:] if record["outcome"] == "black"] == []
