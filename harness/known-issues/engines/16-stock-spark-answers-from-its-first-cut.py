#!/usr/bin/env python3
"""With Iceberg's default settings, stock Spark does not see a row that was confirmed after its first query.
Cause: its catalog keeps the loaded table, and never asks the front again. The control sets cache-enabled=false, as the guide says."""

from rig import CONTROL, Spark, create, ingest, judge, start_catalog, start_front

start_catalog()
create("t.calls", {"id": "long"})
ingest("t.calls", [{"id": 1}])
spark = Spark(start_front(), **({} if CONTROL else {"cache": {}}))
assert spark("SELECT count(*) FROM front.t.calls") == [["1"]]
ingest("t.calls", [{"id": 2}])
judge("Spark's second count", [["2"]], spark("SELECT count(*) FROM front.t.calls"))
