#!/usr/bin/env python3
"""A float inside a struct holds -0.0 in one row of twenty, which is deleted. The front still refuses stock Trino every query.
Cause: LiveMisreads applies masks only to top-level columns, in at most 16 of fedcat's own files. The control's value is 2."""

from rig import CONTROL, Trino, create, ingest, judge, move, sql, start_catalog, start_front, start_s3

start_s3()
start_catalog()
trino = Trino(start_front())
create("t.moves", {"id": "long", "delta": "struct<f: float>"})
ingest("t.moves", [{"id": 0, "delta": {"f": 2 if CONTROL else -0.0}}] + [{"id": i, "delta": {"f": 1}} for i in range(1, 20)])
move("t.moves")
sql("DELETE FROM t.moves WHERE id = 0")
judge("Trino's sum through the front after the DELETE", [["19.0"]], trino("SELECT sum(delta.f) FROM front.t.moves"))
