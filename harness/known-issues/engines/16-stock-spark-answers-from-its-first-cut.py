#!/usr/bin/env python3
"""With Iceberg's default settings, stock Spark does not see a row that was confirmed after its first query.
Cause: its catalog keeps the loaded table, and never asks the front again. The control sets cache-enabled=false, as the guide says."""

from rig import CONTROL, WORK, Spark, create, ingest, judge, start_catalog, start_front

start_catalog()
create("t.calls", {"id": "long"})
ingest("t.calls", [{"id": 1}])
spark = Spark(start_front(), **({} if CONTROL else {"cache": {}}))
for key, value in {"": "org.apache.iceberg.spark.SparkCatalog", ".type": "hadoop", ".warehouse": WORK / "plain"}.items():
    spark(f"SET spark.sql.catalog.writer{key}={value}")
assert spark("CREATE TABLE writer.o.calls USING iceberg AS SELECT 1 AS id") == []
assert spark("SELECT count(*) FROM plain.o.calls") == [["1"]]
assert spark("INSERT INTO writer.o.calls VALUES (2)") == []
print("On a plain Iceberg table:", spark("SELECT count(*) FROM plain.o.calls"))
assert spark("SELECT count(*) FROM front.t.calls") == [["1"]]
ingest("t.calls", [{"id": 2}])
judge("Spark's second count", [["2"]], spark("SELECT count(*) FROM front.t.calls"))
