#!/usr/bin/env python3
"""A float holds -0.0 in one row of twenty, and an UPDATE sets it to 0. The front still refuses stock Trino every query, and says that
the column has -0.0.
docs/iceberg-rest.md refuses Trino only "while a column holds one" (P140, P146). fedcat's own connector answers. The control's old value
is 2.
Cause: MisreadValueFinder.in judges whole files, and knows nothing of their masks. The folder leaves a file alone until a fifth of it is
dead.
"""

from rig import CONTROL, Trino, create, fedcat, ingest, judge, move, sql, start_catalog, start_front, start_s3

start_s3()
start_catalog()
trino = Trino(start_front())
create("t.moves", {"id": "long", "f": "float"})
ingest("t.moves", [{"id": 0, "f": 2 if CONTROL else -0.0}] + [{"id": i, "f": 1} for i in range(1, 20)])
move("t.moves")
sql("UPDATE t.moves SET f = 0 WHERE id = 0")
fedcat("folder", "t.moves", "--once")
assert trino("SELECT sum(f) FROM fedcat.t.moves") == [["19.0"]]
judge("Trino's sum through the front after the UPDATE", [["19.0"]], trino("SELECT sum(f) FROM front.t.moves"))
