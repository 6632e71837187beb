"""The Python client's message definitions, and seeded fuzzing of its parser."""
import contextlib
import random
import struct

import pytest

from python_client_support import client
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
                    raise parsed.create_exception()


@pytest.mark.parametrize("name", client.schema._dataclasses)
def test_fields_are_those_of_the_protocol_definition(name):
    def describe_fields(message_class):
        return {(field.name, field.number, field.TYPE_UINT32 if field.enum_type else field.type)
                for field in message_class.DESCRIPTOR.fields}
    python_class = client.schema._protobuf_classes[client.schema._dataclasses[name]]
    assert describe_fields(python_class) <= describe_fields(MESSAGE_CLASSES[name])
