"""An RTSP server on loopback that sends the RTP packets which a test gives it."""
import contextlib
import re
import socket
import struct
import threading
import time
from collections import namedtuple

PAYLOAD_BYTES = 1200
VIDEO_CHANNEL, VIDEO_RTCP_CHANNEL, AUDIO_CHANNEL, AUDIO_RTCP_CHANNEL = range(4)
Packet = namedtuple("Packet", "frame_index timestamp has_marker payload sequence_number")


def split_frames(content, is_h265):
    """Return the NAL units of each frame of a raw stream."""
    frames, has_slice = [[]], False
    for unit in re.split(b"\0?\0\0\1", content)[1:]:
        is_slice = unit[0] < 64 if is_h265 else unit[0] % 32 in (1, 5)
        if has_slice and (not is_slice or unit[2 if is_h265 else 1] >= 0x80):
            frames.append([])
        frames[-1].append(unit)
        has_slice = is_slice
    return frames


def create_payloads(unit, is_h265):
    """See RFC 6184 and RFC 7798."""
    if len(unit) <= PAYLOAD_BYTES:
        return [unit]
    header, unit_type = (b"\x62\1", unit[0] >> 1) if is_h265 else (bytes([unit[0] & 0x60 | 28]), unit[0] % 32)
    parts = [unit[start:start + PAYLOAD_BYTES] for start in range(len(header), len(unit), PAYLOAD_BYTES)]
    return [header + bytes([unit_type | 0x80 * (index == 0) | 0x40 * (index == len(parts) - 1)]) + part
            for index, part in enumerate(parts)]


def create_packets(content, is_h265=False, get_timestamp=lambda index: 3000 * index):
    """The sequence numbers wrap after 100 packets."""
    packets = []
    for frame_index, units in enumerate(split_frames(content, is_h265)):
        payloads = [payload for unit in units for payload in create_payloads(unit, is_h265)]
        for index, payload in enumerate(payloads):
            packets.append(Packet(frame_index, get_timestamp(frame_index), index == len(payloads) - 1,
                                  payload, len(packets) - 100))
    return packets


def encode_packet(packet):
    return struct.pack(">BBHII", 0x80, 96 | 0x80 * packet.has_marker, packet.sequence_number % 2**16,
                       packet.timestamp % 2**32, 7) + packet.payload


def encode_sender_report(unix_seconds, timestamp):
    return struct.pack(">BBHIQIII", 0x80, 200, 6, 7, round((unix_seconds + 2_208_988_800) * 2**32), timestamp,
                       0, 0)


class Camera:
    """`datagrams` yields a Packet of the video, or a channel and its bytes. `requests` has each request."""

    def __init__(self, datagrams, is_h265=False, transport="tcp"):
        self.datagrams, self.transport, self.requests, self.ports = datagrams, transport, [], {}
        self.description = ("v=0\r\ns=-\r\nm=video 0 RTP/AVP 96\r\na=control:track=0\r\n"
                            f"a=rtpmap:96 {'H265' if is_h265 else 'H264'}/90000\r\n"
                            "m=audio 0 RTP/AVP 96\r\na=control:track=1\r\na=rtpmap:96 PCMU/8000\r\n")
        self.server = socket.create_server(("127.0.0.1", 0))
        self.server.settimeout(20)
        self.url = f"rtsp://127.0.0.1:{self.server.getsockname()[1]}/camera"
        self.thread = threading.Thread(target=self.serve_client)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.thread.join()
        self.server.close()

    def create_response(self, request):
        """Return the status, the headers and the body."""
        if request.startswith("DESCRIBE"):
            return 200, f"Content-Base: {self.url}/\r\n", self.description
        if not request.startswith("SETUP"):
            return 200, "", ""
        transport = re.search("Transport: (.*)\r", request)[1]
        if ("TCP" in transport) != (self.transport == "tcp"):
            return 461, "", ""
        if match := re.search(r"client_port=(\d+)", transport):
            channel = 2 * int(re.search(r"track=(\d)", request)[1])
            self.ports.update({channel: int(match[1]), channel + 1: int(match[1]) + 1})
        return 200, f"Session: 1;timeout=2\r\nTransport: {transport}\r\n", ""

    def answer_request(self, connection, lines):
        request = ""
        while (line := lines.readline()).strip():
            request += line
        if request:
            self.requests.append(request)
            status, headers, body = self.create_response(request)
            counter = re.search("CSeq: .*\n", request)[0]
            response = f"RTSP/1.0 {status} -\r\n{counter}{headers}Content-Length: {len(body)}\r\n\r\n{body}"
            # A client that has closed the connection may have sent further requests before that.
            with contextlib.suppress(ConnectionError):
                connection.sendall(response.encode())
        return request

    def serve_client(self):
        with (self.server.accept()[0] as connection, connection.makefile(newline="") as lines,
              socket.socket(type=socket.SOCK_DGRAM) as udp_socket, contextlib.suppress(ConnectionError)):
            while not (request := self.answer_request(connection, lines)).startswith("PLAY"):
                if not request:
                    return
            goodbye = struct.pack(">BBHI", 0x81, 203, 1, 7)
            for datagrams in self.datagrams, [(VIDEO_RTCP_CHANNEL, goodbye), (AUDIO_RTCP_CHANNEL, goodbye)]:
                for datagram in datagrams:
                    channel, data = (0, encode_packet(datagram)) if isinstance(datagram, Packet) else datagram
                    if self.transport == "tcp":
                        connection.sendall(b"$" + struct.pack(">BH", channel, len(data)) + data)
                    elif channel in self.ports:
                        udp_socket.sendto(data, ("127.0.0.1", self.ports[channel]))
                        time.sleep(0.001)
            while self.answer_request(connection, lines):
                pass
