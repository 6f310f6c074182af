#!/usr/bin/env python3
"""After a float is widened to a double, PyIceberg reads 0.10000000149011612 through the front, but loses that row under 'f > 0.1'.
After an int is widened to a long, a null passes 'i < 3000000000'. It breaks P140, and no page says so. The control's columns are wide
from the start.
Cause: PyIceberg binds the filter to each file's own, narrower type, and so rounds the constant or drops the condition. On a plain
Iceberg table it
fails earlier, on the narrow bounds. ServedManifest.ofOwn mends those but lists the narrow files, which turns that error into a wrong
answer.
"""

import pyarrow as pa
from pyiceberg.types import DoubleType, LongType
from rig import CONTROL, attempt, create, fedcat, ingest, judge, move, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
rows = [{"id": 1, "i": 1, "f": 0.10000000149011612}, {"id": 2, "i": 2, "f": 2.5}, {"id": 3, "i": None, "f": None}]
create("t.moves", {"id": "long", "i": "long", "f": "double"} if CONTROL else {"id": "long", "i": "int", "f": "float"})
ingest("t.moves", rows)
move("t.moves")
if not CONTROL:
    fedcat("schema", "widen-column", "t.moves", "i", "long")
    fedcat("schema", "widen-column", "t.moves", "f", "double")


def ids(table):
    assert sorted(table.scan().to_arrow().to_pylist(), key=lambda row: row["id"]) == rows
    return [sorted(table.scan(row_filter=wanted).to_arrow()["id"].to_pylist()) for wanted in ("f > 0.1", "i < 3000000000")]


plain = plain_table("moves", pa.Table.from_pylist(rows, pa.schema({"id": pa.int64(), "i": pa.int32(), "f": pa.float32()})))
plain.update_schema().update_column("i", LongType()).update_column("f", DoubleType()).commit()
print("On a widened plain Iceberg table:", attempt(lambda: ids(plain)))
judge("the ids that PyIceberg finds under f > 0.1 and under i < 3000000000", [[1, 2], [1, 2]], ids(py_table(front, "t.moves")))
