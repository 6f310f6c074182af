#!/usr/bin/env python3
"""PyIceberg takes a null for a value that passes `n NOT IN (5, 6)`. The control writes the filter with `!=`.
Cause: it negates Arrow's is_in, which is false for a null, also on a plain Iceberg table."""

import pyarrow as pa
from rig import CONTROL, create, ingest, judge, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
rows = [{"id": 1, "n": None}, {"id": 2, "n": 7}]
create("t.calls", {"id": "long", "n": "long"})
ingest("t.calls", rows)
wanted = "n != 5 AND n != 6" if CONTROL else "n NOT IN (5, 6)"
print("On a plain Iceberg table:", plain_table("calls", pa.Table.from_pylist(rows)).scan(wanted).to_arrow()["id"].to_pylist())
judge(f"the ids under {wanted}", [2], sorted(py_table(front, "t.calls").scan(wanted).to_arrow()["id"].to_pylist()))
