"""PyIceberg is refused the tables that it would misread, and no others."""

import functools
import unittest

import polars as pl
import pyarrow as pa
from pyiceberg.catalog import load_catalog
from pyiceberg.table import Table

import rig


@functools.cache
def without_copies() -> rig.Rig:
    return rig.Rig("-Dfedcat.front.copied-mib=0")


def load(front: rig.Rig, table: str, *allowed: str) -> Table:
    return load_catalog("strict", type="rest", uri=front.url, **{f"header.fedcat-{each}": "allow" for each in allowed}).load_table(table)


def ids(table: Table, wanted: str = "true") -> list[int]:
    return sorted(table.scan(wanted).to_arrow()["id"].to_pylist())


class RefusedTest(unittest.TestCase):
    def assert_refused(self, table: Table, what: str) -> None:
        with self.assertRaisesRegex(ValueError, f"fedcat refuses {what}"):
            ids(table)
        self.assertGreater(len(pl.scan_iceberg(table).collect()), 0)

    def test_only_while_a_live_row_holds_the_value(self) -> None:
        front = rig.shared()
        cases: list[tuple[str, object, object, str]] = [
            ("map<string, struct<x: int>>", {}, None, "null list"),
            ("list<struct<legs: list<struct<x: int>>>>", [None, {"legs": []}], [{"legs": [None]}, {"legs": None}], "null list"),
            ("struct<f: list<float>>", {"f": [0.0]}, {"f": [1, -0.0]}, "-0.0"),
        ]
        for kind, sound, misread, what in cases:
            with self.subTest(kind):
                table = front.create("held", {"id": "long", "c": kind})
                front.ingest(table, [{"id": n, "c": sound} for n in range(1, 30)])
                self.assertEqual(len(ids(load(front, table))), 29)
                front.ingest(table, [{"id": 0, "c": misread}])
                self.assert_refused(load(front, table), what)
                front.drain(table, "log", "files")
                self.assert_refused(load(front, table), what)
                self.assertEqual(len(ids(load(front, table, "null-lists", "negative-zero"))), 30)
                front.run("sql", f"DELETE FROM {table} WHERE id = 0")
                self.assertEqual(len(ids(load(front, table))), 29)

    def test_an_added_list_of_structs_is_null_in_earlier_rows(self) -> None:
        front = rig.shared()
        table = front.create("added", {"id": "long"})
        front.run("sql", f"INSERT INTO {table} VALUES (1)")
        front.alter(table, {"op": "add", "column": "n", "type": "long"}, {"op": "add", "column": "legs", "type": "list<struct<x: int>>"})
        self.assertEqual(load(front, table).scan().to_arrow().to_pylist(), [{"id": 1, "n": None, "legs": None}])

    def test_old_files_that_are_too_large_to_copy(self) -> None:
        front = without_copies()
        table = front.create("large", {"id": "long", "i": "int", "route": "struct<port: string>"})
        front.run("sql", f"INSERT INTO {table} (id) VALUES (1)")
        self.assertEqual(ids(load(front, table)), [1])
        for change, field in (("add-column", "n"), ("widen-column", "i"), ("add-field", "route.berth")):
            front.run("schema", change, table, field, "long")
            self.assert_refused(load(front, table), "old files")
            self.assertEqual(ids(load(front, table, "old-files")), [1])
            rig.until(lambda: "compacted" in front.run("folder", table, "--rewrite", "--once", "--json"), "no file was written again")
            self.assertEqual((ids(load(front, table)), ids(load(front, table), f"{field} != 5")), ([1], []))

        table = front.create("attached", {"id": "long", "i": "int"})
        history = pa.table({"id": [9], "i": pa.array([None], pa.int32())})
        owners = front.plain.create_table("plain.large", history.schema)
        owners.append(history)
        front.run("table", "attach-iceberg", table, owners.metadata_location)
        front.run("schema", "add-column", table, "n", "long")
        self.assert_refused(load(front, table), "old files")
        front.run("schema", "drop-column", table, "n")
        self.assertEqual(ids(load(front, table)), [9])
        front.run("schema", "widen-column", table, "i", "long")
        self.assert_refused(load(front, table), "old files")

    def test_an_added_list_needs_no_copy_of_the_cache(self) -> None:
        front = without_copies()
        table = front.create("cached", {"id": "long"})
        front.run("ingest", table, "--source", "rows", stdin='{"id": 1}\n')
        front.run("renderer", table, "--once")
        front.run("schema", "add-column", table, "tags", "list<string>")
        self.assertEqual(load(front, table).scan().to_arrow().to_pylist(), [{"id": 1, "tags": None}])
        front.run("schema", "add-column", table, "n", "long")
        self.assert_refused(load(front, table), "old files")

    def test_a_rewrite_gives_polars_a_list_that_was_added_to_a_struct(self) -> None:
        front = without_copies()
        table = front.create("inner", {"id": "long", "route": "struct<port: string>"})
        front.run("sql", f"INSERT INTO {table} (id) VALUES (1)")
        front.run("schema", "add-field", table, "route.legs", "list<struct<x: int>>")
        rig.until(lambda: "compacted" in front.run("folder", table, "--rewrite", "--once", "--json"), "no file was written again")
        self.assertEqual(pl.scan_iceberg(load(front, table)).filter(pl.col("route").is_null()).collect()["id"].to_list(), [1])
