"""Parameters as Arrow's values, and columns' types. A value arrives exactly, or is refused."""

import datetime as dt
import decimal
import uuid
from collections.abc import Sequence
from typing import Any

import pyarrow as pa

from .errors import DataError, ProgrammingError

Binary, Date, Time, Timestamp = bytes, dt.date, dt.time, dt.datetime
DateFromTicks, TimestampFromTicks = dt.date.fromtimestamp, dt.datetime.fromtimestamp


def TimeFromTicks(ticks: float) -> dt.time:
    return dt.datetime.fromtimestamp(ticks).time()


class _Kind:
    """It equals the name of each type of its kind."""

    def __init__(self, names: str):
        self._names = frozenset(names.split())

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, str):
            return other is self
        return not other.endswith("]") and other.split("(")[0].split(" ")[0] in self._names

    def __hash__(self) -> int:
        return hash(self._names)


STRING = _Kind("VARCHAR UUID JSON ENUM INTERVAL")
BINARY = _Kind("BLOB")
NUMBER = _Kind("TINYINT SMALLINT INTEGER BIGINT HUGEINT UTINYINT USMALLINT UINTEGER UBIGINT UHUGEINT FLOAT DOUBLE DECIMAL")
DATETIME = _Kind("DATE TIME TIMESTAMP TIMESTAMP_S TIMESTAMP_MS TIMESTAMP_NS")
ROWID = _Kind("")


def type_name(field: pa.Field) -> str:
    """As DuckDB spells it."""
    return bytes((field.metadata or {}).get(b"ARROW:FLIGHT:SQL:TYPE_NAME", b"")).decode()


def batch_of(rows: Sequence[Sequence[object]], placeholders: int) -> pa.RecordBatch:
    for row in rows:
        if isinstance(row, (str, bytes, dict, set)) or not hasattr(row, "__len__"):
            raise ProgrammingError(f"expected the parameters as a tuple or a list; found a {type(row).__name__}")
        if len(row) != placeholders:
            raise ProgrammingError(f"expected {placeholders} parameters; found {len(row)}")
    try:
        columns = [_column([_plain(row[place]) for row in rows]) for place in range(placeholders)]
    except (pa.ArrowException, ValueError, OverflowError) as misfit:
        raise DataError(f"a parameter cannot be sent exactly: {misfit}") from misfit
    return pa.record_batch(columns, [f"${place + 1}" for place in range(placeholders)])


def rows_of(batch: pa.RecordBatch) -> list[tuple[Any, ...]]:
    try:
        return list(zip(*(column.to_pylist() for column in batch.columns)))
    except (OverflowError, ValueError) as misfit:
        raise DataError(f"Python cannot hold a value of the result: {misfit}. Cast it to varchar, or use fetch_arrow_table()") from misfit


def _column(values: list[object]) -> pa.Array:
    kinds = {(type(value), getattr(value, "tzinfo", None)) for value in values if value is not None}
    if kinds == {(int, None), (decimal.Decimal, None)}:
        return pa.array([decimal.Decimal(value) if isinstance(value, int) else value for value in values])
    # PyArrow refuses a whole number that a double would round, and would change the others silently.
    if len(kinds) > 1 and kinds != {(int, None), (float, None)}:
        raise DataError("expected each parameter to have one type in all rows, and to have a time zone in all or none")
    return pa.array(values)


def _plain(value: object) -> object:
    if value is None or type(value).__name__ in ("NAType", "NaTType"):
        return None
    if type(value).__module__ == "numpy" and not hasattr(value, "__len__"):
        return _of_numpy(value)
    if isinstance(value, dt.datetime):
        if getattr(value, "nanosecond", 0):
            raise DataError(f"expected a time in whole microseconds; found {value}")
        plain = dt.datetime.combine(value.date(), value.time())
        offset = value.utcoffset()
        return plain if offset is None else (plain - offset).replace(tzinfo=dt.timezone.utc)
    if isinstance(value, dt.time) and value.tzinfo is not None:
        raise DataError(f"expected a time of day without a zone; found {value}")
    if isinstance(value, decimal.Decimal) and not value.is_finite():
        raise DataError(f"expected a finite decimal; found {value}. Send a float")
    if isinstance(value, bool):
        return value
    if isinstance(value, int):
        return int(value) if -(2**63) <= value < 2**63 else decimal.Decimal(value)
    if isinstance(value, (bytes, bytearray, memoryview)):
        return bytes(value)
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, uuid.UUID):
        return str(value)
    if isinstance(value, (float, decimal.Decimal, dt.date, dt.time)):
        return value
    raise DataError(f"a {type(value).__name__} cannot be a parameter. Send it as text, and cast that, as in ?::varchar::int[]")


def _of_numpy(value: Any) -> object:
    if value.dtype.kind == "m":
        return _plain(dt.timedelta())
    if value.dtype.kind != "M":
        return _plain(value.item()) if value.dtype.itemsize <= 8 else _plain(object())
    exact = value if value.dtype.name == "datetime64[D]" else value.astype("datetime64[us]")
    if exact.item() is not None and (exact != value or isinstance(exact.item(), int)):
        raise DataError(f"expected a time in whole microseconds, of the years 1 to 9999; found {value}")
    return exact.item()
