#!/usr/bin/env python3
"""A table has a map whose values are structs, and one row in which that map is null. PyIceberg reads it through the front as an empty map.
It breaks P140. The manual admits this only for a list of structs. The control's map has plain numbers as its values.
Cause: PyIceberg's ArrowProjectionVisitor.map rebuilds such a map without its nulls, also on a plain Iceberg table.
The front knows the caller (Routes.dialectOf) and the schema, and neither refuses nor warns.
"""

import sys

import pyarrow as pa
from rig import CONTROL, attempt, create, ingest, judge, move, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
rows = [{"id": 1, "m": {"a": 1 if CONTROL else {"x": 1}}}, {"id": 2, "m": None}, {"id": 3, "m": {}}]
create("t.calls", {"id": "long", "m": "map<string, int>" if CONTROL else "map<string, struct<x: int>>"})
ingest("t.calls", rows)
move("t.calls")


def nulls(table):
    return [row["id"] for row in table.scan().to_arrow().to_pylist() if row["m"] is None]


schema = pa.schema({"id": pa.int64(), "m": pa.map_(pa.string(), pa.int32() if CONTROL else pa.struct({"x": pa.int32()}))})
print("On a plain Iceberg table:", nulls(plain_table("calls", pa.Table.from_pylist(rows, schema))))
got = attempt(lambda: nulls(py_table(front, "t.calls")))
if "fedcat refuses" in str(got) or "Unprocessable" in str(got):
    sys.exit(print(f"OK: expected the null or a clear refusal, got {got}."))
judge("the ids whose map is null in PyIceberg", [2], got)
