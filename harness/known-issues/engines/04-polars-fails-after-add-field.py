#!/usr/bin/env python3
"""After 'schema add-field', Polars fails a filter on the new field, or on whether its struct is null, while any older file remains.
It breaks P140 and docs/tables.md#nested-columns ("all other rows show null"). In the control, the struct has the field from the start.
Cause: Polars tests a file's statistics before it has given the struct its missing field, also on a plain Iceberg table.
ExportedSource.mayBeMisread gives Polars no copy of a file with a narrower struct.
"""

import polars as pl
import pyarrow as pa
from pyiceberg.types import LongType
from rig import CONTROL, attempt, create, fedcat, ingest, judge, move, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
create("t.calls", {"id": "long", "route": "struct<port: string, berth: long>" if CONTROL else "struct<port: string>"})
old = [{"id": 1, "route": {"port": "Busan"}}]
ingest("t.calls", old)
move("t.calls")
if not CONTROL:
    fedcat("schema", "add-field", "t.calls", "route.berth", "long")
ingest("t.calls", [{"id": 2, "route": {"port": "Santos", "berth": 7}}])


def ids(table):
    return attempt(lambda: pl.scan_iceberg(table).filter(pl.col("route").struct.field("berth") == 7).collect()["id"].to_list())


plain = plain_table("calls", pa.Table.from_pylist(old))
plain.update_schema().add_column(("route", "berth"), LongType()).commit()
print("On a plain Iceberg table:", ids(plain))
got = ids(py_table(front, "t.calls"))
fedcat("folder", "t.calls", "--rewrite", "--once")
print("After 'folder --rewrite':", ids(py_table(front, "t.calls")))
judge("the ids that Polars finds under route.berth == 7", [2], got)
