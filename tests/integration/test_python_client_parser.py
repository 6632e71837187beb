"""The Python client's message definitions, and seeded fuzzing of its parser."""
import contextlib
import random
import struct
import subprocess

import pytest

from cluster import SOURCE_DIRECTORY
from python_client_support import CLIENT_DIRECTORY, client
from wire_client import MESSAGE_CLASSES, MESSAGE_TYPES, OUTPUT_HEADER, encode_message

PLACEMENT = {"stream_id": 7, "generation": 2, "primary": {"address": "relay:1"}, "end_sequence": 3}
ERROR = {"code": 6, "description": "text", "retry_after_ms": 5}
VALID_MESSAGES = [
    *((MESSAGE_TYPES[name], MESSAGE_CLASSES[name](**fields).SerializeToString()) for name, fields in {
        "Error": ERROR,
        "PublishUpdate": {"placement": PLACEMENT, "redirect": 1, "is_ended": True},
        "SubscriptionUpdate": {"placement": PLACEMENT, "error": ERROR, "next_sequence": 0},
        "PlacementResponse": {"request_id": 1, "placement": PLACEMENT, "ticket": b"ticket"}}.items()),
    (0x0106, struct.pack("<Q", 9)),
    (MESSAGE_TYPES["OutputFrame"], OUTPUT_HEADER.pack(7, 1, 1, 1, 1, 1, 1, 0, 0, 0) + b"frame"),
    (MESSAGE_TYPES["OutputFrame"], OUTPUT_HEADER.pack(7, 1, 0, 1, 5, 0, 0, 1, 11, 0)),
]


def mutate_bytes(generator, content):
    start = generator.randrange(len(content) + 1)
    end = start + generator.randrange(3)
    return content[:start] + generator.randbytes(generator.randrange(3)) + content[end:]


@pytest.mark.filterwarnings("ignore:Unexpected end-group tag")
def test_partly_parsed_body_is_malformed():
    message = encode_message(MESSAGE_TYPES["PublishUpdate"], b"\x0c\x18\x01")
    with pytest.raises(client.RelayError, match="MALFORMED"):
        client.messages.pop_message(bytearray(message))


@pytest.mark.filterwarnings("ignore:Unexpected end-group tag")
@pytest.mark.parametrize("message_type, body", VALID_MESSAGES, ids=range(len(VALID_MESSAGES)))
def test_corrupt_message_is_parsed_or_raises_relay_error(message_type, body):
    message = encode_message(message_type, body)
    for byte_count in range(len(message)):
        assert client.messages.pop_message(bytearray(message[:byte_count])) is None
    buffer = bytearray(message + b"next")
    assert client.messages.pop_message(buffer) is not None and buffer == b"next"

    generator = random.Random(1)
    for _ in range(5000):
        for corrupt_message in (encode_message(message_type, mutate_bytes(generator, body)),
                                mutate_bytes(generator, message)):
            with contextlib.suppress(client.RelayError):
                parsed = client.messages.pop_message(bytearray(corrupt_message))
                if isinstance(parsed, client.messages.Error):
                    raise client.messages.create_exception(parsed)


def test_generated_messages_are_current():
    expected = subprocess.check_output([SOURCE_DIRECTORY / "scripts/generate_python_messages.py"], text=True)
    assert (CLIENT_DIRECTORY / "privacy_relay/wire.py").read_text() == expected, "run the generator"


def test_hedge_result_of_a_relay_is_decoded():
    body = memoryview(struct.pack("<QII", 7, 2, 3))
    messages = client.messages
    assert messages._decode_body(messages.HedgeResult, body) == messages.HedgeResult(7, 2, 3)
