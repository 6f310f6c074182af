#!/usr/bin/env python3
"""Through the front, stock Trino fails with an internal error on the metadata table $entries of any table that has a row.
docs/iceberg-rest.md promises "an ordinary snapshot", and names no such limit. The control reads $files. A plain Iceberg table has no
such fault.
Likely cause: the manifests have statistics for the origin fields, whose ids no schema in ExportedMetadata.metadata has.
"""

from rig import CONTROL, Trino, create, ingest, judge, move, start_catalog, start_front, start_s3

start_s3()
start_catalog()
trino = Trino(start_front())
create("t.calls", {"id": "long"})
ingest("t.calls", [{"id": 1}])
move("t.calls")
trino("CREATE SCHEMA plain.o")
trino("CREATE TABLE plain.o.calls AS SELECT BIGINT '1' AS id")
print("On a plain Iceberg table:", trino('SELECT sum(data_file.record_count) FROM plain.o."calls$entries"'))
query = (
    'SELECT sum(record_count) FROM front.t."calls$files"' if CONTROL else 'SELECT sum(data_file.record_count) FROM front.t."calls$entries"'
)
judge("the rows of the files that Trino lists", [["1"]], trino(query))
