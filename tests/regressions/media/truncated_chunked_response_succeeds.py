"""`publish` exits with 0 although a chunked HTTP response ends without its last chunk.

The server sends half of a clip and closes the connection: once between two chunks, as a server that is killed
does, and once inside a chunk of a response with `Connection: close`. --control sends the whole clip and the
last chunk.
"""

import os
import socket
import subprocess

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL
from harness.pictures import FFMPEG
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [
    Variant(seconds=20, core_count=4, min_core_count=4),
    Variant("--control", seconds=25, core_count=4, min_core_count=4),
]


FRAME_COUNT = 40


def encode_chunk(content):
    return b"%x\r\n%s\r\n" % (len(content), content)


def check_responses():
    content = run_program(
        *FFMPEG, "-f", "lavfi", "-i", "testsrc2=s=320x180:r=10", "-frames:v", FRAME_COUNT, "-c:v", "libx264",
        "-g", 10, "-f", "mpegts", "-",
    )
    half_length = len(content) // 2
    responses = {
        "between chunks": (b"", encode_chunk(content[:half_length])),
        "inside a chunk, with Connection: close": (
            b"Connection: close\r\n",
            encode_chunk(content)[:half_length],
        ),
    }
    start_video_cluster(extra_settings="video.detection_height = 180")
    has_fault = False
    for name, (extra_header, body) in responses.items():
        with socket.create_server(("127.0.0.1", 0)) as server:
            server.settimeout(20)
            publisher = start_program(
                BINARY, "publish", "--creator", 42, "--fps", 10,
                "--input", f"http://127.0.0.1:{server.getsockname()[1]}/clip.ts", stderr=subprocess.PIPE,
                text=True, env={**os.environ, "no_proxy": "127.0.0.1"},
            )
            with server.accept()[0] as connection:
                connection.recv(65536)
                connection.sendall(
                    b"HTTP/1.1 200 OK\r\n"
                    + extra_header
                    + b"Transfer-Encoding: chunked\r\n\r\n"
                    + (encode_chunk(content) + encode_chunk(b"") if IS_CONTROL else body)
                )
        error_output = publisher.communicate(timeout=60)[1]
        print(f"{name}: exit code {publisher.returncode}, {error_output.splitlines()[-1]!r} of {FRAME_COUNT}")
        if "publishing stream" not in error_output or (IS_CONTROL and publisher.returncode):
            raise RuntimeError(f"publish failed: {error_output}")
        has_fault |= publisher.returncode == 0 and f"published {FRAME_COUNT} frames" not in error_output
    return has_fault


if __name__ == "__main__":
    run_main(check_responses)
