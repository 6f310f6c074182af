#!/usr/bin/env python3
"""Stock Spark asks through the front for the rows of an attached table in which a double equals the constant -0.0. It misses those that
hold 0.0.
It finds the same values in the table's own files. That breaks P140. The journal admits it (spark-skipped-an-attached-negative-zero.md),
but no list does.
The control asks for 0.0. Cause: Iceberg's reader orders -0.0 below 0.0, so the lower bound 0.0 rules the file out, also on a plain table.
ServedManifest.ofAttached lists the owner's bounds and file as they are.
"""

from rig import CONTROL, WORK, Spark, create, fedcat, ingest, judge, move, start_catalog, start_front

start_catalog()
spark = Spark(start_front())
create("t.moves", {"id": "long", "delta": "double"})
ingest("t.moves", [{"id": i, "delta": 0.0} for i in range(100, 110)])
move("t.moves")
assert spark("CREATE TABLE plain.o.moves USING iceberg AS SELECT id, 0d AS delta FROM range(100)") == []
fedcat("table", "attach-iceberg", "t.moves", WORK / "plain/o/moves")
wanted = "delta = 0d" if CONTROL else "delta = -1 * 0d"
print("On the owner's plain table of 100:", spark(f"SELECT count(*) FROM plain.o.moves WHERE {wanted}"))
assert spark(f"SELECT count_if({wanted}) FROM front.t.moves") == [["110"]]
judge(f"Spark's count under {wanted}", [["110"]], spark(f"SELECT count(*) FROM front.t.moves WHERE {wanted}"))
