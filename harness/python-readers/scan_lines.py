"""Lets the differential test read through the front with PyIceberg or Polars. The argument is the catalog's settings, as JSON.

Each line of input is a scan, and is answered by a line with its rows as text, or with its error.
"""

import base64
import datetime as dt
import json
import math
import operator
import sys
import uuid
from collections.abc import Callable, Iterator
from decimal import Decimal
from typing import Any

import polars as pl
import pyarrow as pa
from pyiceberg import expressions as ex
from pyiceberg.catalog import load_catalog
from pyiceberg.types import ListType, MapType, StructType

MAX_ENTRIES = 2
S3_SETTINGS = ("s3.endpoint", "s3.region", "s3.access-key-id", "s3.secret-access-key")
PARSERS: dict[str, Callable[[str], Any]] = {
    "boolean": json.loads,
    "int": int,
    "long": int,
    "float": lambda text: pa.scalar(float(text), pa.float32()).as_py(),
    "double": float,
    "decimal": Decimal,
    "date": dt.date.fromisoformat,
    "time": dt.time.fromisoformat,
    "timestamp": dt.datetime.fromisoformat,
    "timestamptz": dt.datetime.fromisoformat,
    "string": str,
    "uuid": uuid.UUID,
    "binary": base64.b64decode,
}
IN_PYICEBERG: dict[str, Callable[..., Any]] = {
    "AND": ex.And,
    "OR": ex.Or,
    "NOT": ex.Not,
    "IS NULL": ex.IsNull,
    "STARTS": ex.StartsWith,
    "IN": lambda column, *values: ex.In(column, values),
    "=": ex.EqualTo,
    "<>": ex.NotEqualTo,
    "<": ex.LessThan,
    "<=": ex.LessThanOrEqual,
    ">": ex.GreaterThan,
    ">=": ex.GreaterThanOrEqual,
    "TRUE": ex.AlwaysTrue,
    "BETWEEN": lambda column, low, high: ex.And(ex.GreaterThanOrEqual(column, low), ex.LessThanOrEqual(column, high)),
}
IN_POLARS: dict[str, Callable[..., Any]] = {
    "AND": operator.and_,
    "OR": operator.or_,
    "NOT": operator.invert,
    "IS NULL": pl.Expr.is_null,
    "STARTS": lambda column, start: column.str.starts_with(start),
    "IN": lambda column, *values: column.is_in(pl.select(pl.concat_list(values)).to_series()),
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "TRUE": lambda: pl.lit(True),
    "BETWEEN": pl.Expr.is_between,
}


def build(tree: dict[str, Any], operators: dict[str, Callable[..., Any]], operands: Callable[[str, list[str]], list[Any]]) -> Any:
    own = operands(tree["column"], tree["constants"]) if tree["column"] else []
    return operators[tree["operator"]](*own, *(build(part, operators, operands) for part in tree["parts"]))


def parse(table: Any, column: str, texts: list[str]) -> list[Any]:
    return [PARSERS[str(table.schema().find_type(column)).split("(")[0]](text) for text in texts]


def with_pyiceberg(table: Any, columns: list[str], where: dict[str, Any]) -> Any:
    condition = build(where, IN_PYICEBERG, lambda column, texts: [column, *parse(table, column, texts)])
    return table.scan(condition, tuple(columns)).to_arrow()


def with_polars(table: Any, columns: list[str], where: dict[str, Any]) -> Any:
    scan = pl.scan_iceberg(table, storage_options={name: table.io.properties[name] for name in S3_SETTINGS})

    def operands(column: str, texts: list[str]) -> list[Any]:
        values = [value.bytes if isinstance(value, uuid.UUID) else value for value in parse(table, column, texts)]
        return [pl.col(column), *(pl.lit(value, scan.collect_schema()[column]) for value in values)]

    return scan.filter(build(where, IN_POLARS, operands)).select(columns).collect().to_arrow()


def text_of(value: Any, kind: str) -> str:
    if isinstance(value, bytes):
        return str(uuid.UUID(bytes=value)) if kind == "uuid" else base64.b64encode(value).decode()
    if isinstance(value, (dt.date, dt.time)):
        return value.isoformat()
    return json.dumps(value) if isinstance(value, float) and not math.isfinite(value) else str(value)


def parts(value: Any, kind: Any) -> Iterator[str | None]:
    """Takes a value apart as NestedParts.java does."""
    if isinstance(kind, ListType):
        yield None if value is None else str(len(value))
        for element in [*(value or []), *[None] * MAX_ENTRIES][:MAX_ENTRIES]:
            yield from parts(element, kind.element_type)
    elif isinstance(kind, MapType):
        # Polars has a map as a list of structs.
        entries = value and [tuple(entry.values()) if isinstance(entry, dict) else entry for entry in value]
        for side, inner in enumerate((kind.key_type, kind.value_type)):
            yield from parts(entries and [entry[side] for entry in entries], ListType(0, inner))
    elif isinstance(kind, StructType):
        yield None if value is None else "1"
        for field in kind.fields:
            yield from parts(value and value[field.name], field.field_type)
    else:
        yield None if value is None else text_of(value, str(kind))


def main() -> None:
    allowed = {f"header.fedcat-{each}": "allow" for each in ("negative-zero", "null-lists")}
    front = load_catalog("front", type="rest", **json.loads(sys.argv[1]), **allowed)
    for line in sys.stdin.buffer:
        scan = json.loads(line)
        try:
            table = front.load_table(scan["table"])
            read = {"PYICEBERG": with_pyiceberg, "POLARS": with_polars}[scan["reader"]]
            rows = read(table, sorted(set(scan["columns"])), scan["where"]).to_pylist()
            kinds = [(column, table.schema().find_type(column)) for column in scan["columns"]]
            answer: object = [[part for column, kind in kinds for part in parts(row[column], kind)] for row in rows]
        except (Exception, pl.exceptions.PanicException) as error:
            answer = repr(error)
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    main()
