#!/usr/bin/env python3
"""Through the front, stock Trino fails with an internal error on the metadata table $entries of any table with a row in its file store.
Cause: the manifests have bounds for the origin's fields, which the schema lacks. A plain Iceberg table fails alike once a column is
dropped. The control reads $files.
"""

from rig import CONTROL, Trino, create, ingest, judge, move, start_catalog, start_front, start_s3

start_s3()
start_catalog()
trino = Trino(start_front())
create("t.calls", {"id": "long"})
ingest("t.calls", [{"id": 1}])
move("t.calls")
trino("CREATE SCHEMA plain.o")
trino("CREATE TABLE plain.o.calls AS SELECT BIGINT '1' AS id, 2 AS dropped")
trino("ALTER TABLE plain.o.calls DROP COLUMN dropped")
print("On a plain Iceberg table:", trino('SELECT sum(data_file.record_count) FROM plain.o."calls$entries"'))
query = (
    'SELECT sum(record_count) FROM front.t."calls$files"' if CONTROL else 'SELECT sum(data_file.record_count) FROM front.t."calls$entries"'
)
judge("the rows of the files that Trino lists", [["1"]], trino(query))
