"""A table follows a lake that PyIceberg keeps changing behind a REST catalog, of which the test has a stand-in."""

import http.server
import json
import os
import threading
import unittest
from typing import Any

import polars as pl
import pyarrow as pa
import rig

ROUTE = pa.struct({"port": pa.string(), "legs": pa.list_(pa.int32())})
SCHEMA = pa.schema({"id": pa.int64(), "route": ROUTE, "seals": pa.list_(pa.int64())})


class Catalog(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        path = self.path.split("?")[0]
        reply: Any = {"defaults": {}, "overrides": {"prefix": "w"}}
        if self.path != "/v1/config?warehouse=a%20b":
            name = path.removeprefix("/v1/w/namespaces/plain/tables/")
            reply = {"metadata": {}, "metadata-location": rig.shared().plain.load_table(f"plain.{name}").metadata_location}
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())

    def log_message(self, format: str, *args: object) -> None:
        pass


class LakeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = rig.shared()
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Catalog)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"

    def test_appends_and_deletes_arrive_and_a_pin_keeps_its_snapshot_or_fails(self) -> None:
        owners = self.rig.plain.create_table("plain.lake", SCHEMA)
        owners.append(rows(0, 1))
        table = self.rig.create("lake", {"id": "long", "route": "struct<port: string, legs: list<long>>", "seals": "list<long>"})
        self.rig.run("table", "attach-iceberg", table, "plain.lake", "--rest", self.url, "--warehouse", "a b", "--follow")
        self.rig.ingest(table, rows(9).to_pylist())
        self.compare(table, 0, 1, 9)
        pinned, first_list = self.rig.catalog.cut(table).version, owners.current_snapshot().manifest_list

        owners.append(rows(2, 3))
        owners.delete("id = 1")
        rig.until(lambda: self.rig.sql(f"SELECT sum(id) AS n FROM {table}") == [{"n": 14}], "the owner was not followed")
        self.compare(table, 0, 2, 3, 9)
        self.assertEqual(self.rig.run("sql", "--json", "--at", pinned, f"SELECT sum(id) AS n FROM {table}").strip(), '{"n":10}')

        os.remove(first_list.removeprefix("file://"))
        self.assertIn(os.path.basename(first_list), self.rig.attempt("sql", "--at", pinned, f"FROM {table}").stderr)
        self.rig.run("verify", table)

    def test_an_inner_field_that_its_owner_has_renamed_keeps_its_values(self) -> None:
        owners = self.rig.plain.create_table("plain.renamed", SCHEMA)
        owners.append(rows(0))
        owners.update_schema().rename_column("route.port", "harbour").commit()
        table = self.rig.create("renamed", {"id": "long", "route": "struct<harbour: string, legs: list<int>>"})
        self.rig.run("table", "attach-iceberg", table, owners.metadata_location)
        self.assertEqual(self.rig.sql(f"SELECT route.harbour FROM {table}"), [{"harbour": "p0"}])

    def test_an_inner_field_that_its_owner_has_dropped_is_null(self) -> None:
        owners = self.rig.plain.create_table("plain.dropped", SCHEMA)
        owners.append(rows(1))
        owners.update_schema().delete_column("route.port").commit()
        table = self.rig.create("dropped", {"id": "long", "route": "struct<port: string, legs: list<int>>"})
        self.rig.run("table", "attach-iceberg", table, owners.metadata_location)
        for found in (self.rig.sql(f"FROM {table}"), self.rig.front.load_table(table).scan().to_arrow().to_pylist()):
            self.assertEqual(found, [{"id": 1, "route": {"port": None, "legs": [None]}}])

    def test_a_part_of_a_column_that_some_files_lack_is_null_there(self) -> None:
        owners = self.rig.plain.create_table("plain.lacking", rows().select(["id"]).schema)
        owners.append(rows(1).select(["id"]))
        owners.update_schema().union_by_name(SCHEMA).commit()
        table = self.rig.create("lacking", {"id": "long", "route": "struct<port: string, legs: list<int>>", "seals": "list<long>"})
        self.rig.run("table", "attach-iceberg", table, owners.metadata_location)
        self.rig.ingest(table, rows(2).to_pylist())
        self.assertEqual(self.rig.sql(f"SELECT max(route.port) AS p, sum(seals[1]) AS s FROM {table}"), [{"p": "p2", "s": 2}])
        self.assertEqual(self.rig.sql(f"SELECT id FROM {table} WHERE route.port IS NULL"), [{"id": 1}])

    def compare(self, table: str, *ids: int) -> None:
        loaded = self.rig.front.load_table(table)
        for found in (self.rig.sql(f"FROM {table}"), loaded.scan().to_arrow().to_pylist(), pl.scan_iceberg(loaded).collect().to_dicts()):
            self.assertCountEqual(found, rows(*ids).to_pylist())


def rows(*ids: int) -> Any:
    values = [{"id": i, "route": None if i == 3 else {"port": f"p{i}", "legs": [None] * i}, "seals": [i] * i} for i in ids]
    return pa.Table.from_pylist(values, SCHEMA)
