"""Protobuf schemas as a registry serves them, and records as Confluent's serializers write them."""

import base64

from google.protobuf import descriptor_pb2, text_format
from rig import register


def register_file(text):
    """Takes a file's descriptor as text. Returns the bytes that go before a value of its first message."""
    file = text_format.Parse(text, descriptor_pb2.FileDescriptorProto())
    return register(base64.b64encode(file.SerializeToString()).decode(), schemaType="PROTOBUF") + b"\0"


def number(field, value):
    assert 0 <= value < 128
    return bytes([field << 3, value])


def nested(field, data):
    assert len(data) < 128
    return bytes([field << 3 | 2, len(data)]) + data
