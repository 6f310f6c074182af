#!/usr/bin/env python3
"""Polars filters through the front on a date inside a struct, and panics. So it does on a time or a timestamp there, and on is_null() of a
struct that has one of those or a decimal. It breaks P140, and for times P146. No page says so. The control's date is a column of its own.
Cause: a fault in Polars' filtering of a file, which also shows on a plain Iceberg table.
Another name in the file, which is how fedcat protects a time column, does not help here.
"""

import datetime

import polars as pl
import pyarrow as pa
from rig import CONTROL, attempt, create, ingest, judge, move, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
create("t.calls", {"id": "long", "day": "date", "route": "struct<day: date>"})
days = {1: datetime.date(2027, 1, 1), 2: datetime.date(2027, 1, 2)}
ingest("t.calls", [{"id": i, "day": str(day), "route": {"day": str(day)}} for i, day in days.items()])
move("t.calls")
wanted = (pl.col("day") if CONTROL else pl.col("route").struct.field("day")) == days[2]


def ids(table):
    return attempt(lambda: pl.scan_iceberg(table).filter(wanted).collect()["id"].to_list())


rows = pa.Table.from_pylist([{"id": i, "day": day, "route": {"day": day}} for i, day in days.items()])
print("On a plain Iceberg table:", ids(plain_table("calls", rows)))
judge("the ids that Polars finds by that date", [2], ids(py_table(front, "t.calls")))
