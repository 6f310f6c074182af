#!/usr/bin/env python3
"""A table has a uuid inside a struct. Through the front, a PyIceberg scan that matches no row fails, and gives no empty result.
It breaks P140, and no page says so. The control's inner field is a string.
Cause: Arrow cannot make an empty table with its uuid extension inside a struct, also for a plain Iceberg table.
The front could avoid that only by showing such a field in another type.
"""

import uuid

import pyarrow as pa
from rig import CONTROL, attempt, create, ingest, judge, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
create("t.calls", {"id": "long", "ship": f"struct<key: {'string' if CONTROL else 'uuid'}>"})
ingest("t.calls", [{"id": 1, "ship": {"key": str(uuid.UUID(int=1))}}])


def counts(table):
    return [attempt(lambda: len(table.scan(row_filter=f"id = {wanted}").to_arrow())) for wanted in (1, 2)]


ships = pa.StructArray.from_arrays([pa.array([uuid.UUID(int=1).bytes], pa.uuid())], ["key"])
print("On a plain Iceberg table with a uuid:", attempt(lambda: counts(plain_table("calls", pa.table({"id": [1], "ship": ships})))))
judge("PyIceberg's counts for an id that exists and one that does not", [1, 0], counts(py_table(front, "t.calls")))
