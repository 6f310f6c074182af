#!/usr/bin/env python3
"""Through the front, PyIceberg loses the rows whose double is -0.0 under 'delta IN (0, 7)', though it finds them under 'delta = 0'.
It breaks P140, and no page says so. The front refuses Trino and Flink such values (P146), but not PyIceberg. The control's zeros are
positive.
Cause: PyIceberg hands IN to Arrow's is_in, which compares bits, also on a plain Iceberg table.
ExportedMetadata.properties knows that the column has -0.0, and Routes.dialectOf knows the caller.
"""

import sys

import pyarrow as pa
from rig import CONTROL, attempt, create, ingest, judge, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
rows = [{"id": 1, "delta": 0.0 if CONTROL else -0.0}, {"id": 2, "delta": 7.0}, {"id": 3, "delta": 1.0}]
create("t.moves", {"id": "long", "delta": "double"})
ingest("t.moves", rows)


def ids(table, wanted):
    return sorted(table.scan(row_filter=wanted).to_arrow()["id"].to_pylist())


print("On a plain Iceberg table:", ids(plain_table("moves", pa.Table.from_pylist(rows)), "delta IN (0, 7)"))
got = attempt(lambda: [ids(py_table(front, "t.moves"), wanted) for wanted in ("delta = 0 OR delta = 7", "delta IN (0, 7)")])
if "fedcat refuses" in str(got) or "Unprocessable" in str(got):
    sys.exit(print(f"OK: expected the rows or a clear refusal, got {got}."))
judge("the ids that PyIceberg finds by OR and by IN", [[1, 2], [1, 2]], got)
