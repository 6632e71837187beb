"""Converts between the dataclasses of wire.py and their protobuf encoding."""
import base64
import dataclasses
from typing import Any

from google.protobuf import descriptor_pool, message_factory
from google.protobuf.message import DecodeError

from . import wire

# A private pool, so that an application can also load the same .proto files.
_POOL = descriptor_pool.DescriptorPool()
_POOL.AddSerializedFile(base64.b64decode(wire.FILE_DESCRIPTOR_BASE64))
_FACTORY = message_factory.MessageFactory(_POOL)
_PROTOBUF_CLASSES = {getattr(wire, name): _FACTORY.GetPrototype(descriptor)
                     for name, descriptor in _POOL.FindFileByName("wire.proto").message_types_by_name.items()}


def serialize_message(message: Any) -> bytes:
    return bytes(_PROTOBUF_CLASSES[type(message)](**dataclasses.asdict(message)).SerializeToString())


def parse_message(message_class: type, body: bytes) -> object:
    """Raises DecodeError."""
    message = _PROTOBUF_CLASSES[message_class]()
    if message.ParseFromString(body) != len(body):
        raise DecodeError("the body has an end-group tag outside a group")
    return _convert_message(message)


def _convert_message(message: Any) -> object:
    return getattr(wire, message.DESCRIPTOR.name)(**{
        field.name: _convert_message(value) if field.message_type
        else tuple(value) if field.label == field.LABEL_REPEATED else value
        for field, value in message.ListFields()})
