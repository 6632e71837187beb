"""Declares proto3 messages as dataclasses, so that they are typed without generated code."""
import dataclasses
import typing
from typing import Annotated, Any, TypeVar

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError

_Field = descriptor_pb2.FieldDescriptorProto
_Message = TypeVar("_Message")

Fixed64 = Annotated[int, _Field.TYPE_FIXED64]
UInt32 = Annotated[int, _Field.TYPE_UINT32]
UInt64 = Annotated[int, _Field.TYPE_UINT64]

_SCALAR_TYPES = {bool: _Field.TYPE_BOOL, bytes: _Field.TYPE_BYTES, float: _Field.TYPE_DOUBLE,
                 str: _Field.TYPE_STRING}
_pool = descriptor_pool.DescriptorPool()
_factory = message_factory.MessageFactory(_pool)
_protobuf_classes: dict[type, Any] = {}
_dataclasses: dict[str, type] = {}


def register_message(message_class: type[_Message]) -> type[_Message]:
    """Fields are numbered from 1 in declaration order. `Optional` marks a field with presence."""
    name = message_class.__name__
    # proto2 gives every field presence, and has the same encoding as proto3 for these field types.
    file = descriptor_pb2.FileDescriptorProto(name=name, syntax="proto2", dependency=list(_dataclasses))
    descriptor = file.message_type.add(name=name)
    for number, (field_name, annotation) in enumerate(message_class.__annotations__.items(), 1):
        field = descriptor.field.add(name=field_name, number=number, label=_Field.LABEL_OPTIONAL)
        if typing.get_origin(annotation) is typing.Union:
            annotation = typing.get_args(annotation)[0]
        if annotation in _protobuf_classes:
            field.type, field.type_name = _Field.TYPE_MESSAGE, annotation.__name__
        else:
            field.type = _SCALAR_TYPES.get(annotation) or typing.get_args(annotation)[1]
    _pool.AddSerializedFile(file.SerializeToString())
    _protobuf_classes[message_class] = _factory.GetPrototype(_pool.FindMessageTypeByName(name))
    _dataclasses[name] = message_class
    return message_class


def serialize_message(message: Any) -> bytes:
    return bytes(_protobuf_classes[type(message)](**dataclasses.asdict(message)).SerializeToString())


def parse_message(message_class: type, body: bytes) -> object:
    """Raises DecodeError."""
    message = _protobuf_classes[message_class]()
    if message.ParseFromString(body) != len(body):
        raise DecodeError("the body has an end-group tag outside a group")
    return _convert_message(message)


def _convert_message(message: Any) -> object:
    return _dataclasses[message.DESCRIPTOR.name](**{
        field.name: _convert_message(value) if field.message_type else value
        for field, value in message.ListFields()})
