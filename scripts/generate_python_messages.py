#!/usr/bin/python3
"""Prints clients/python/privacy_relay/wire.py: typed dataclasses for the client messages, from protoc."""
import base64
import subprocess
import textwrap
from pathlib import Path

from google.protobuf.descriptor_pb2 import (DescriptorProto, FieldDescriptorProto, FileDescriptorProto,
                                            FileDescriptorSet)

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "src"
PACKAGE = "privacy_relay.wire"
# Every message of client.proto is included too, as are the types that these refer to.
CONTROLLER_MESSAGES = ("AdmitRequest", "ResumeRequest", "LocateRequest", "PlacementResponse")
# The annotation and default value of each scalar type that is not an integer.
SCALAR_TYPES = {
    FieldDescriptorProto.TYPE_BOOL: ("bool", "False"), FieldDescriptorProto.TYPE_BYTES: ("bytes", 'b""'),
    FieldDescriptorProto.TYPE_DOUBLE: ("float", "0"), FieldDescriptorProto.TYPE_STRING: ("str", '""')}
HEADER = '''\
"""The protobuf messages of protocol.md. scripts/generate_python_messages.py writes this file."""
from __future__ import annotations

from dataclasses import dataclass
'''


def get_type_name(field: FieldDescriptorProto) -> str:
    return str(field.type_name.removeprefix(f".{PACKAGE}."))


def compile_client_schema() -> FileDescriptorProto:
    output = subprocess.check_output(
        ["protoc", f"--proto_path={SOURCE_DIRECTORY}", "--include_imports",
         "--descriptor_set_out=/dev/stdout", "protocol/admission.proto", "protocol/client.proto"])
    files = FileDescriptorSet.FromString(output).file
    messages = {message.name: message for file in files for message in file.message_type}
    names = [*CONTROLLER_MESSAGES, *(message.name for file in files if file.name == "protocol/client.proto"
                                     for message in file.message_type)]
    for name in names:  # The list grows until it is closed under references.
        if name in messages:
            names += {get_type_name(field) for field in messages[name].field} - set(names)
    return FileDescriptorProto(
        name="wire.proto", package=PACKAGE, syntax="proto3",
        message_type=[message for name, message in messages.items() if name in names],
        enum_type=[enum for file in files for enum in file.enum_type if enum.name in names])


def format_field(field: FieldDescriptorProto) -> str:
    if field.label == field.LABEL_REPEATED and field.type != field.TYPE_STRING:
        raise ValueError(f"the field {field.name} is repeated, which schema.py supports only for strings")
    annotation, default = SCALAR_TYPES.get(field.type, ("int", "0"))
    if field.type == field.TYPE_MESSAGE:
        annotation, default = f"{get_type_name(field)} | None", "None"
    elif field.label == field.LABEL_REPEATED:
        annotation, default = f"tuple[{annotation}, ...]", "()"
    elif field.proto3_optional:
        annotation, default = f"{annotation} | None", "None"
    return f"    {field.name}: {annotation} = {default}\n"


def format_message(message: DescriptorProto) -> str:
    fields = "".join(map(format_field, sorted(message.field, key=lambda field: field.number)))
    return f"\n\n@dataclass\nclass {message.name}:\n" + (fields or "    pass\n")


def main() -> None:
    schema = compile_client_schema()
    lines = textwrap.wrap(base64.b64encode(schema.SerializeToString()).decode(), 100)
    print(HEADER + "".join(map(format_message, schema.message_type)) + "\n")
    print("FILE_DESCRIPTOR_BASE64 = (", *(f'    "{line}"' for line in lines), ")", sep="\n")


if __name__ == "__main__":
    main()
