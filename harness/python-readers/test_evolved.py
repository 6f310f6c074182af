"""PyIceberg and Polars filter rightly after a change of schema, wherever the earlier rows are."""

import unittest

import polars as pl
import pyarrow as pa
from pyiceberg.catalog import load_catalog

import rig


class EvolvedTest(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = rig.shared()

    def test_added_and_widened_columns_and_fields(self) -> None:
        table = self.rig.create("evolved", {"id": "long", "i": "int", "f": "float", "fee": "decimal(9,2)", "route": "struct<port: string>"})
        history = pa.table({"id": [9], "i": pa.array([None], pa.int32()), "f": pa.array([0.1], pa.float32())})
        owners = self.rig.plain.create_table("plain.evolved", history.schema)
        owners.append(history)
        self.rig.run("table", "attach-iceberg", table, owners.metadata_location, "--absent", "fee", "--absent", "route")
        for number, store in enumerate(("files", "rows", None)):
            self.rig.ingest(table, [{"id": each, "f": 0.1, "fee": 12.5, "route": {"port": "Busan"}} for each in (number, -1 - number)])
            if store:
                self.rig.drain(table, "log", store)
        self.rig.run("sql", f"DELETE FROM {table} WHERE id < 0")
        earlier = [0, 1, 2, 9]
        self.assertEqual(self.ids(table, "true"), earlier)

        self.rig.alter(table, {"op": "add", "column": "n", "type": "long"}, {"op": "widen", "column": "i", "type": "long"})
        self.assertEqual(self.ids(table, "true"), earlier)
        self.assertEqual(self.ids(table, "n != 5"), [])
        self.assertEqual(self.ids(table, "i < 3000000000"), [])

        self.rig.alter(table, {"op": "widen", "column": "f", "type": "double"}, {"op": "widen", "column": "fee", "type": "decimal(12,2)"})
        self.rig.run("schema", "add-field", table, "route.berth", "long")
        self.assertEqual(self.ids(table, "f > 0.1"), earlier)
        found = pl.scan_iceberg(self.rig.front.load_table(table)).filter(pl.col("route").struct.field("berth").is_null()).collect()
        self.assertEqual((sorted(found["id"]), found["fee"].sum()), (earlier, 37.5))

    def test_each_change_of_schema_has_its_own_copies_of_cached_files(self) -> None:
        table = self.rig.create("twice", {"id": "long"})
        self.rig.ingest(table, [{"id": 1}])
        self.assertEqual(self.ids(table, "true"), [1])
        for column in ("fee", "n"):
            self.rig.alter(table, {"op": "add", "column": column, "type": "long"})
            self.assertEqual(self.ids(table, f"{column} != 5"), [])

    def test_pyiceberg_alone_is_refused_a_negative_zero(self) -> None:
        table = self.rig.create("zeros", {"id": "long", "delta": "double"})
        strict = load_catalog("strict", type="rest", uri=self.rig.url)
        self.rig.ingest(table, [{"id": 1, "delta": 0.0}])
        self.assertEqual(len(strict.load_table(table).scan().to_arrow()), 1)

        self.rig.ingest(table, [{"id": 2, "delta": -0.0}])
        with self.assertRaisesRegex(ValueError, "fedcat refuses -0.0"):
            strict.load_table(table).scan("delta IN (0, 7)").to_arrow()
        self.assertEqual(len(pl.scan_iceberg(strict.load_table(table)).collect()), 2)
        self.assertEqual(self.ids(table, "delta = 0"), [1, 2])

    def ids(self, table: str, wanted: str) -> list[int]:
        return sorted(self.rig.front.load_table(table).scan(wanted).to_arrow()["id"].to_pylist())
