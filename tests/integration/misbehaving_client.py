"""Sends one kind of excessive input to a node of the test's own cluster, and reads no response.

Usage: misbehaving_client.py CASE HOST:PORT CA_FILE SECONDS TOKEN. It prints the number of bytes sent.
"""
import os
import resource
import socket
import ssl
import struct
import sys
import time

from wire_client import MESSAGE_CLASSES, encode_message

MESSAGE_TYPES = {"Ping": 0x0101, "Subscribe": 0x0109, "LocateRequest": 0x0403}


def encode_proto(name, **fields):
    return encode_message(MESSAGE_TYPES[name], MESSAGE_CLASSES[name](**fields).SerializeToString())


def describe_case(name, token):
    """Return the connection count, the first bytes of each connection, and the bytes that it then repeats."""
    post = b"POST /v1/faces/import HTTP/1.1\r\nHost: x\r\n"
    return {
        "pipelined_requests": (50, b"", b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n" * 450),
        "endless_chunk_size": (50, post + b"Transfer-Encoding: chunked\r\n\r\n", b"0" * 16000),
        "incomplete_bodies": (700, post + b"Content-Length: 262144\r\n\r\n" + b"x" * 262000, b""),
        "slow_handshakes": (1500, struct.pack(">BHH", 22, 0x0301, 16000), b"x"),
        "incomplete_messages": (300, encode_message(MESSAGE_TYPES["Ping"], b"x" * 16000)[:-1], b""),
        "pings": (150, b"", encode_proto("Ping") * 2000),
        "locate_requests": (150, b"", encode_proto("LocateRequest", token=token, creator_id=99) * 60),
        "subscribe_requests": (150, b"", encode_proto("Subscribe", token=token, creator_id=99) * 60),
    }[name]


def main():
    name, address, authority_path, seconds, token = sys.argv[1:]
    connection_count, first_bytes, repeated_bytes = describe_case(name, token)
    os.nice(10)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    host, port = address.rsplit(":", 1)
    context = ssl.create_default_context(cafile=authority_path)
    connections, byte_count = [], 0
    for _ in range(connection_count):
        connection = socket.create_connection((host, int(port)), timeout=20)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if name != "slow_handshakes":
            connection = context.wrap_socket(connection, server_hostname=host)
        try:
            connection.sendall(first_bytes)
            byte_count += len(first_bytes)
        except (ConnectionError, ssl.SSLError):
            continue
        connection.setblocking(False)
        connections.append(connection)
    end_time = time.monotonic() + float(seconds)
    while time.monotonic() < end_time:
        for connection in connections if repeated_bytes else []:
            try:
                byte_count += connection.send(repeated_bytes)
            except OSError:
                pass
        time.sleep(0.005)
    print(byte_count)


if __name__ == "__main__":
    main()
