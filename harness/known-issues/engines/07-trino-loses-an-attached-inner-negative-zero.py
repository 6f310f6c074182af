#!/usr/bin/env python3
"""An attached table has -0.0 in a float inside a struct. Stock Trino reads it through the front, and an IN list silently loses those rows.
P146 promises a refusal, which the same values get in the table's own files. The control has them there, and so passes.
Cause: MisreadValueFinder asks MisreadValues.in for the inner field by the table's id, but the attached file has the owner's, so nothing
is found.
Trino loses the rows on a plain Iceberg table too.
"""

import sys

from rig import CONTROL, Trino, create, fedcat, ingest, judge, move, start_catalog, start_front, start_s3

start_s3()
start_catalog()
trino = Trino(start_front())
create("t.moves", {"id": "long", "s": "struct<f: float>"})
wanted = "s.f IN (REAL '0.0', REAL '5')"
if CONTROL:
    ingest("t.moves", [{"id": i, "s": {"f": 1 if i % 2 else -0.0}} for i in range(100)])
    move("t.moves")
else:
    trino("CREATE SCHEMA plain.o")
    trino(
        "CREATE TABLE plain.o.moves AS SELECT id, CAST(ROW(if(id % 2 = 1, REAL '1', REAL '-0.0')) AS ROW(f real)) AS s"
        " FROM unnest(sequence(0, 99)) AS t(id)"
    )
    fedcat("table", "attach-iceberg", "t.moves", trino('SELECT max(file) FROM plain.o."moves$metadata_log_entries"')[0][0])
    print("On the owner's plain table:", trino(f"SELECT count(*) FROM plain.o.moves WHERE {wanted}"))
got = trino(f"SELECT count(*) FROM front.t.moves WHERE {wanted}")
if "fedcat refuses Trino" in str(got):
    sys.exit(print("OK: expected 50 rows or the front's refusal, got the refusal."))
judge(f"Trino's count under {wanted}, unless it is refused", [["50"]], got)
