"""Structs, lists and maps read the same in fedcat's SQL, PyIceberg and Polars, wherever their rows are."""

import datetime as dt
import json
import unittest
import uuid
from decimal import Decimal
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import rig
from test_ledger import as_json

SCALARS = {
    "flag": ("boolean", True),
    "count": ("int", -7),
    "big": ("long", 2**62),
    "ratio": ("float", 0.5),
    "weight": ("double", float("-inf")),
    "fee": ("decimal(9,2)", Decimal("-1.50")),
    "total": ("decimal(38,2)", Decimal("-123456789012345678901.25")),
    "due": ("date", dt.date(1, 1, 1)),
    "clock": ("time", dt.time(16, 30, 1, 123456)),
    "wall": ("timestamp", dt.datetime(2027, 3, 14, 2, 30, 1)),
    "at": ("timestamptz", dt.datetime(9999, 12, 31, 23, 59, 59, 999999, dt.UTC)),
    "name": ("string", "a\0'\"\\ é😀"),
    "uid": ("uuid", uuid.UUID(int=2**127 + 1)),
    "raw": ("binary", b"\0\xff\\x"),
}
EVERY = {name: value for name, (_, value) in SCALARS.items()}
COLUMNS = {
    "id": "long",
    "every": "struct<" + ", ".join(f"{name}: {kind}" for name, (kind, _) in SCALARS.items()) + ">",
    "items": "list<struct<sku: string, sizes: list<int>>>",
    "tags": "map<string, map<int, struct<n: long>>>",
}
SHAPES: list[rig.Row] = [
    {"every": None, "items": None, "tags": None},
    {"every": dict.fromkeys(EVERY), "items": [], "tags": {}},
    {"every": EVERY, "items": [None], "tags": {"": None}},
    {"every": EVERY, "items": [{"sku": None, "sizes": None}, {"sku": "a", "sizes": []}], "tags": {"z": {}, "a": {2: None}}},
    {"every": None, "items": [{"sku": "b", "sizes": [None, 1, 2]}, None], "tags": {"z": {9: {"n": 1}, 1: {"n": None}}}},
]


def plain(value: Any) -> Any:
    """As JSON has it, without an added field that is null. Dumping it shows the order of a map's entries."""
    if isinstance(value, dict):
        return {str(key): plain(inner) for key, inner in value.items() if inner is not None or key != "added"}
    if isinstance(value, list):
        return [plain(inner) for inner in value]
    if isinstance(value, bytes) and len(value) == 16:
        return str(uuid.UUID(bytes=value))
    text = as_json(value)
    return text.replace("+00:00", "Z") if isinstance(text, str) else str(text) if isinstance(text, float) else text


class NestedTest(unittest.TestCase):
    maxDiff = None

    def setUp(self) -> None:
        self.rig = rig.shared()
        self.rows: dict[int, rig.Row] = {}

    def test_through_every_store_a_correction_a_statement_and_an_added_field(self) -> None:
        table = self.rig.create("nested", COLUMNS)
        for store in ("files", "rows", None):
            self.add(table, SHAPES)
            if store:
                self.rig.drain(table, "log", store)
        self.compare(table)

        self.rig.run("schema", "add-field", table, "items.added", "list<string>")
        self.rig.run("schema", "add-field", table, "every.added", "int")
        self.add(table, [{**SHAPES[0], "items": [{"sku": "c", "sizes": [3], "added": ["x"]}]}])
        self.rows[5]["tags"] = {"b": None, "a": {}}
        self.rig.run("correct", table, "-", stdin=json.dumps({"key": {"id": 5}, "set": {"tags": self.rows[5]["tags"]}}))
        self.compare(table)

        misspelt = self.rig.attempt("sql", f"UPDATE {table} SET items = [{{sku: 'd', size: [1]}}]")
        self.assertIn("found 'size'", misspelt.stderr)
        self.rig.run("sql", f"UPDATE {table} SET items = [{{sku: every.name}}] WHERE every.count = -7")
        for row in self.rows.values():
            if row["every"] == EVERY:
                row["items"] = [{"sku": EVERY["name"], "sizes": None}]
        self.rig.drain(table, "log", "files")
        self.rig.drain(table, "rows", "files")
        self.compare(table)
        self.rig.run("verify", table)

    def test_from_another_writers_parquet(self) -> None:
        table = self.rig.create("nested_parquet", {name: COLUMNS[name] for name in ("id", "items", "tags")})
        schema = pa.schema(
            {
                "id": pa.int64(),
                "items": pa.list_(pa.struct({"sku": pa.string(), "sizes": pa.list_(pa.int16())})),
                "tags": pa.map_(pa.string(), pa.map_(pa.int32(), pa.struct({"n": pa.uint32()}))),
            }
        )
        self.rows = {i: {"id": i, "items": shape["items"], "tags": shape["tags"]} for i, shape in enumerate(SHAPES)}
        pq.write_table(pa.Table.from_pylist(list(self.rows.values()), schema), self.rig.dir / "nested.parquet")
        self.rig.run("ingest", table, "--source", "log", self.rig.dir / "nested.parquet")
        self.compare(table)

    def test_pyiceberg_reads_a_null_list_of_structs_as_empty_also_in_a_plain_table(self) -> None:
        """Once this fails, `compare` needs no exception for it."""
        rows = pa.table({"items": [None, [{"n": 1}]]})
        pq.write_table(rows, self.rig.dir / "null-list.parquet")
        table = self.rig.plain.create_table("plain.null_list", rows.schema)
        table.add_files([str(self.rig.dir / "null-list.parquet")])
        self.assertEqual(table.scan().to_arrow()["items"].to_pylist(), [[], [{"n": 1}]])

    def add(self, table: str, shapes: list[rig.Row]) -> None:
        rows = {i: {"id": i, **shape} for i, shape in enumerate(shapes, len(self.rows))}
        self.rig.ingest(table, map(plain, rows.values()))
        self.rows.update(rows)

    def compare(self, table: str) -> None:
        loaded = self.rig.front.load_table(table)
        lines = self.rig.run("sql", "--json", f"SELECT * FROM {table}").split("\n")
        readers = {
            "sql": lambda: [json.loads(line, parse_float=str) for line in lines if line],
            "PyIceberg": lambda: loaded.scan().to_arrow().to_pylist(maps_as_pydicts="strict"),
            "Polars": lambda: [{**row, "tags": as_map(row["tags"], 2)} for row in pl.scan_iceberg(loaded).collect().to_dicts()],
        }
        for name, read in readers.items():
            expected = [{**row, "items": row["items"] or []} if name == "PyIceberg" else row for row in self.rows.values()]
            with self.subTest(name, rows=len(self.rows)):
                self.assertCountEqual([json.dumps(plain(row)) for row in read()], [json.dumps(plain(row)) for row in expected])


def as_map(entries: Any, depth: int) -> Any:
    """Polars has a map as a list of keys and values."""
    return entries if entries is None or depth == 0 else {entry["key"]: as_map(entry["value"], depth - 1) for entry in entries}
