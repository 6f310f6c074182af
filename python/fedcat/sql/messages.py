"""The few Protobuf messages of Flight SQL, which PyArrow lacks. Their fields go by the numbers in FlightSql.proto."""

_PREFIX = "type.googleapis.com/arrow.flight.protocol.sql."
_NUMBER, _BYTES = 0, 2

Value = str | bytes | int | None


def pack(kind: str, fields: dict[int, Value]) -> bytes:
    """The message inside a google.protobuf.Any."""
    return _encode({1: _PREFIX + kind, 2: _encode(fields)})


def unpack(packed: bytes) -> dict[int, bytes]:
    return decode(decode(packed).get(2, b""))


def decode(message: bytes) -> dict[int, bytes]:
    """A number is given as its bytes, for `number`."""
    fields, at = {}, 0
    while at < len(message):
        tag, start = _read(message, at)
        size, at = _read(message, start)
        if tag & 7 == _BYTES:
            start, at = at, at + size
        fields[tag >> 3] = message[start:at]
    return fields


def number(field: bytes) -> int:
    return _read(field, 0)[0]


def _encode(fields: dict[int, Value]) -> bytes:
    parts = []
    for place, value in fields.items():
        if isinstance(value, int):
            parts += [_varint(place << 3 | _NUMBER), _varint(value)]
        elif value is not None:
            data = value.encode() if isinstance(value, str) else value
            parts += [_varint(place << 3 | _BYTES), _varint(len(data)), data]
    return b"".join(parts)


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _varint(value >> 7)


def _read(data: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return value, at
