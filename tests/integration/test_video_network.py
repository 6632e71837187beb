"""privacy-relay-codec and network peers on loopback: certificates, secrets, timeouts and platform rules."""
import contextlib
import re
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import start_child, wait_until
from network_link import NetworkLink, run_in_network_namespace
from test_video_codec import CODEC, DECODE_PIPE, get_codec_error, parse_pictures, run_codec
from video_support import probe_video, run_ffmpeg


@pytest.fixture(autouse=True)
def disable_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "localhost,127.0.0.1")


@pytest.fixture(scope="module")
def video():
    return run_ffmpeg("-f", "lavfi", "-i", "testsrc2=duration=1", "-c:v", "libx264", "-f", "mpegts", "-")


@pytest.fixture(scope="module")
def pictures(video):
    return run_codec(*DECODE_PIPE, input=video)


def can_verify_hosts():
    """With another TLS library, as in scripts/test-ffmpeg-7, the codec refuses every server."""
    libraries = subprocess.check_output(["ldd", CODEC], text=True)
    library_path = re.search(r"libavformat\S* => (\S+)", libraries)[1]
    return b"--enable-gnutls" in Path(library_path).read_bytes()


def find_free_ports(count):
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [server.getsockname()[1] for server in servers]


def wait_for_listener(port):
    wait_until(lambda: subprocess.check_output(["ss", "-Hltun", f"sport = {port}"]))


@contextlib.contextmanager
def serve_response(response, tls_context=None):
    """Answer one connection. Yield the port, and a list that receives the request."""
    def answer_request():
        with contextlib.suppress(OSError):
            connection = server.accept()[0]
            if tls_context:
                connection = tls_context.wrap_socket(connection, server_side=True)
            with connection:
                requests.extend(filter(None, [connection.recv(65536)]))
                connection.sendall(response)

    requests = []
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(20)
        thread = threading.Thread(target=answer_request)
        thread.start()
        yield server.getsockname()[1], requests
        server.shutdown(socket.SHUT_RD)  # Ends the wait for a client that has not connected.
        thread.join()


def create_response(body):
    return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body) + body


@pytest.fixture
def certificate(tmp_path):
    """Return the path of a self-signed certificate for localhost, and a server context with it."""
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem "
                   "-out certificate.pem".split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
    return tmp_path / "certificate.pem", context


@pytest.mark.parametrize("scheme", ["https", "rtmps"])
@pytest.mark.parametrize("command, limits", [("decode", [720, 30]), ("encode", [])])
def test_only_a_verified_server_gets_a_request(certificate, pictures, scheme, command, limits):
    ca_path, context = certificate
    for host, ca_arguments, is_trusted in [("localhost", [], False), ("127.0.0.1", [ca_path], False),
                                           ("localhost", [ca_path], can_verify_hosts())]:
        with serve_response(b"", context) as (port, requests):
            subprocess.run([CODEC, command, f"{scheme}://{host}:{port}/live/key", *map(str, limits),
                            *ca_arguments], input=pictures, timeout=30)
        assert bool(requests) == is_trusted


def test_redirection_is_verified(certificate, video, pictures):
    ca_path, context = certificate
    for host, expected in ("127.0.0.1", b""), ("localhost", pictures if can_verify_hosts() else b""):
        with serve_response(create_response(video), context) as (port, _):
            redirection = f"HTTP/1.1 302 Found\r\nLocation: https://{host}:{port}/\r\n\r\n".encode()
            with serve_response(redirection, context) as (first_port, _):
                result = subprocess.run([CODEC, "decode", f"https://localhost:{first_port}/", "720", "30",
                                         ca_path], stdout=subprocess.PIPE, timeout=30)
        assert result.stdout == expected


@pytest.mark.parametrize("prefix", ["rtsps://", "rtmpts://", "rtmps://user:password@"])
def test_protocol_without_verification_is_refused(prefix):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        url = f"{prefix}127.0.0.1:{closed.getsockname()[1]}/live/key"
        assert "cannot verify the certificate" in get_codec_error("decode", url, 720, 30)


@pytest.mark.parametrize("template", [
    "srt://{}?connect_timeout=200&passphrase=hunter2-hunter2&streamid=read:in/42:bridge:hunter2",
    "srt://{}?connect_timeout=200&streamid=#!::u=a@b,s=hunter2 hunter2", "tls://{}?token=hunter2",
    "rtmp://user:hunter2@{}/live/hunter2", "rtsp://user:hunter2@{}/hunter2", "http://{}/?token=hunter2"])
def test_failed_connection_logs_no_secret(pictures, template):
    with socket.socket(type=socket.SOCK_DGRAM if "srt" in template else socket.SOCK_STREAM) as closed:
        closed.bind(("127.0.0.1", 0))
        url = template.format(f"127.0.0.1:{closed.getsockname()[1]}")
        for log in get_codec_error("decode", url, 720, 30), get_codec_error("encode", url, input=pictures):
            assert re.search("failed|cannot verify", log) and "hunter2" not in log


def test_truncated_download_is_an_error(video, pictures):
    chunked = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n"
    for response in create_response(video), chunked % (len(video), video):
        with serve_response(response) as (port, _):
            assert run_codec("decode", f"http://127.0.0.1:{port}/", 720, 30) == pictures
        with serve_response(response[:len(response) // 2]) as (port, _):
            assert "cannot read the input" in get_codec_error("decode", f"http://127.0.0.1:{port}/", 720, 30)


def test_silent_peer_is_an_error(video, pictures):
    """The cases run concurrently, because each waits for the timeout of 10 s."""
    udp_port, rtmp_port = find_free_ports(2)
    flv = run_ffmpeg("-f", "lavfi", "-i", "testsrc2=duration=1", "-f", "flv", "-")
    with (socket.create_server(("127.0.0.1", 0)) as server, socket.socket(type=socket.SOCK_DGRAM) as sender,
          start_child(["ffmpeg", "-v", "quiet", "-probesize", 32, "-i", "-", "-c", "copy", "-f", "flv",
                       "-listen", 1, "-timeout", 20, f"rtmp://127.0.0.1:{rtmp_port}/in/42"],
                      stdin=subprocess.PIPE, bufsize=0) as stalled_server, ThreadPoolExecutor(8) as executor):
        executor.submit(stalled_server.stdin.write, flv)
        wait_for_listener(rtmp_port)
        urls = [f"{scheme}://127.0.0.1:{server.getsockname()[1]}/in/42" for scheme in ("rtmp", "rtsp")]
        results = [executor.submit(get_codec_error, "encode", url, input=pictures) for url in urls]
        urls += [f"udp://127.0.0.1:{udp_port}?localaddr=127.0.0.1", f"rtmp://127.0.0.1:{rtmp_port}/in/42"]
        results += [executor.submit(get_codec_error, "decode", url, 720, 30) for url in urls]
        wait_for_listener(udp_port)
        for offset in range(0, len(video), 1316):
            sender.sendto(video[offset:offset + 1316], ("127.0.0.1", udp_port))
        logs = [result.result() for result in results]
    assert all("cannot read the input: Connection timed out" in log for log in logs[-2:])


def decode_over_link(link, url):
    return subprocess.run([*link.prefix, CODEC, "decode", url, "720", "30"], capture_output=True, timeout=60)


@run_in_network_namespace
def test_input_over_a_lossy_link_has_the_pictures_of_a_local_input(request, tmp_path):
    """test_video_codec.py checks the pictures of these formats."""
    source = "-f lavfi -i testsrc2=size=128x96:rate=10:duration=1"
    wide_color = "-pix_fmt yuv420p10 -c:v libx265 -color_primaries bt2020 -colorspace bt2020nc -color_trc"
    link = NetworkLink(round_trip=0.08, loss_ratio=0.02, uplink_bytes_per_second=250_000)
    for name, arguments in {
        "hlg.mkv": f"{source} {wide_color} arib-std-b67", "pq.mkv": f"{source} {wide_color} smpte2084",
        "full_range.webm": f"{source} -color_range pc", "wide.mkv": f"{source} -aspect 16:9",
        "interlaced.ts": f"{source} -c:v libx264 -flags +ildct+ilme",
        "audio_first.flv": f"-f lavfi -i sine=duration=3 -itsoffset 2 {source} -c:a aac",
    }.items():
        run_ffmpeg(*arguments.split(), tmp_path / name)
        content = (tmp_path / name).read_bytes()
        with serve_response(create_response(content)) as (port, _):
            pictures = decode_over_link(link, f"http://127.0.0.1:{port}/").stdout
        assert len(parse_pictures(pictures)) == 10, name
        assert pictures == run_codec(*DECODE_PIPE, input=content), name


@run_in_network_namespace
def test_truncation_and_silence_on_a_lossy_link_are_errors(request, video):
    link = NetworkLink(round_trip=0.08, loss_ratio=0.02, uplink_bytes_per_second=250_000)
    with serve_response(create_response(video)[:len(video) // 2]) as (port, _):
        result = decode_over_link(link, f"http://127.0.0.1:{port}/")
    assert result.returncode == 1 and b"cannot read the input" in result.stderr

    with start_child([CODEC, "decode", "udp://127.0.0.1:5000?localaddr=127.0.0.1", 720, 30],
                     stdout=subprocess.PIPE, stderr=subprocess.PIPE) as codec:
        wait_for_listener(5000)
        with start_child([*link.prefix, *"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=size=128x96 "
                          "-f mpegts udp://127.0.0.1:5000?pkt_size=1316".split()]) as sender:
            try:
                assert codec.stdout.read(4) == b"PIC1"
                link.stall_end_time = time.monotonic() + 60
                assert b"cannot read the input: Connection timed out" in codec.communicate(timeout=30)[1]
            finally:
                sender.kill()
    assert codec.returncode == 1


def push_over_link(source, path):
    """Record at `path` what an RTMP server receives. `source` is an ffmpeg filter graph."""
    content = run_ffmpeg("-f", "lavfi", "-i", source, "-f", "yuv4mpegpipe", "-")
    [port] = find_free_ports(1)
    url = f"rtmp://127.0.0.1:{port}/live/key"
    with start_child(["ffmpeg", "-nostdin", "-v", "quiet", "-timeout", 20, "-i", url, "-c", "copy", path]):
        wait_for_listener(port)
        link = NetworkLink(round_trip=0.04, loss_ratio=0.01, uplink_bytes_per_second=500_000)
        subprocess.run([*link.prefix, CODEC, "encode", url], input=run_codec(*DECODE_PIPE, input=content),
                       check=True)


@run_in_network_namespace
def test_rtmp_output_has_a_key_frame_each_second(request, tmp_path):
    push_over_link("testsrc2=size=64x48:rate=5:duration=6", tmp_path / "out.flv")
    times = [float(packet["pts_time"]) for packet in probe_video(tmp_path / "out.flv")["packets"]
             if packet["codec_type"] == "video" and "K" in packet["flags"]]
    assert times == pytest.approx(list(range(6)), abs=0.05)


@run_in_network_namespace
def test_rtmp_output_has_silent_audio_and_a_bounded_bit_rate(request, tmp_path):
    path = tmp_path / "out.flv"
    push_over_link("color=gray:size=320x180:duration=6,noise=alls=80:allf=t", path)
    description = probe_video(path)
    assert sorted(stream["codec_name"] for stream in description["streams"]) == ["aac", "h264"]
    samples = run_ffmpeg("-i", path, "-ac", 1, "-ar", 8000, "-f", "s8", "-")
    assert set(samples) == {0} and len(samples) == pytest.approx(6 * 8000, rel=0.02)
    # The limit for this size is 1 Mbit/s, with a buffer of 1 s.
    assert 3e6 < 8 * sum(int(packet["size"]) for packet in description["packets"]) <= 7e6
