"""`fedcat load` reads what pyarrow and Polars write, in every encoding, and they read the same rows back from few files."""

import datetime as dt
import random
import unittest
from decimal import Decimal
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import rig

NEW_YEAR = dt.datetime(2026, 1, 1, tzinfo=dt.UTC)
TYPES = {
    "id": ("long", pa.int64()),
    "flag": ("boolean", pa.bool_()),
    "n": ("int", pa.int32()),
    "big": ("long", pa.int64()),
    "f": ("float", pa.float32()),
    "d": ("double", pa.float64()),
    "fee": ("decimal(9,2)", pa.decimal128(9, 2)),
    "total": ("decimal(38,2)", pa.decimal128(38, 2)),
    "due": ("date", pa.date32()),
    "clock": ("time", pa.time64("us")),
    "at": ("timestamptz", pa.timestamp("us", "UTC")),
    "name": ("string", pa.string()),
    "raw": ("binary", pa.binary()),
    "sizes": ("list<list<int>>", pa.list_(pa.list_(pa.int32()))),
    "box": ("struct<a: long, b: list<string>>", pa.struct({"a": pa.int64(), "b": pa.list_(pa.string())})),
    "tags": ("map<string, double>", pa.map_(pa.string(), pa.float64())),
}
SCHEMA = pa.schema({name: arrow for name, (_, arrow) in TYPES.items()})
DELTAS = {
    "n": "DELTA_BINARY_PACKED",
    "big": "DELTA_BINARY_PACKED",
    "name": "DELTA_BYTE_ARRAY",
    "raw": "DELTA_LENGTH_BYTE_ARRAY",
    "total": "DELTA_BYTE_ARRAY",
}
WRITERS: list[rig.Row] = [
    {},
    {"compression": "none", "use_dictionary": False, "store_decimal_as_integer": True, "write_page_checksum": True},
    {"compression": "gzip", "data_page_version": "2.0", "dictionary_pagesize_limit": 300},
    {"compression": "zstd", "data_page_version": "2.0", "use_dictionary": False, "column_encoding": DELTAS},
    {"compression": "lz4", "use_dictionary": False, "column_encoding": dict.fromkeys(("n", "big", "f", "d", "fee"), "BYTE_STREAM_SPLIT")},
    {"version": "1.0", "use_deprecated_int96_timestamps": True, "use_compliant_nested_type": False},
    {"compression": "brotli", "coerce_timestamps": "ms"},
]
ROWS_EACH = 1500


def new_rows(first: int) -> pa.Table:
    chance = random.Random(first)

    def maybe(value: Any) -> Any:
        return None if chance.random() < 0.2 else value

    def whole(bits: int) -> int:
        half = 1 << (bits - 1)
        return chance.choice([-half, half - 1, chance.randrange(-half, half) >> chance.randrange(bits)])

    return pa.Table.from_pylist(
        [
            {
                "id": i,
                "at": NEW_YEAR + dt.timedelta(milliseconds=chance.randrange(10 * 86_400_000)),
                **{
                    name: maybe(value)
                    for name, value in {
                        "flag": chance.random() < 0.5,
                        "n": whole(32),
                        "big": whole(64) >> (i // 200 % 9),
                        "f": chance.random(),
                        "d": chance.gauss(0, 1e100),
                        "fee": Decimal(whole(30)).scaleb(-2),
                        "total": Decimal(f"{whole(126)}e-2"),
                        "due": dt.date.fromordinal(chance.randrange(1, 3_652_060)),
                        "clock": dt.time(chance.randrange(24), 59, 1, chance.randrange(10**6)),
                        "name": chance.choice(["", "a prefix ", "é😀"]) + "x" * chance.randrange(3) + str(chance.randrange(200)),
                        "raw": chance.randbytes(chance.randrange(4)),
                        "sizes": [maybe([maybe(whole(32)) for _ in range(chance.randrange(3))]) for _ in range(chance.randrange(3))],
                        "box": {"a": maybe(i), "b": maybe([maybe("b")] * chance.randrange(3))},
                        "tags": {f"k{key}": maybe(0.5) for key in range(chance.choice([0, 1, 2, 20]))},
                    }.items()
                },
            }
            for i in range(first, first + ROWS_EACH)
        ],
        SCHEMA,
    )


class LoadedTest(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = rig.shared()

    def test_every_encoding_into_a_table_by_day(self) -> None:
        table = self.rig.create("loaded", {name: kind for name, (kind, _) in TYPES.items()}, partition_by=["day(at)"], sort_by=["name"])
        inputs = self.rig.dir / "inputs"
        inputs.mkdir()
        parts = [new_rows(i * ROWS_EACH) for i in range(len(WRITERS) + 1)]
        required = SCHEMA.set(0, SCHEMA.field(0).with_nullable(False))
        for i, options in enumerate(WRITERS):
            pq.write_table(
                parts[i].cast(required), inputs / f"{i}.parquet", row_group_size=700, data_page_size=500, write_batch_size=150, **options
            )
        pl.DataFrame(parts[-1]).write_parquet(inputs / "polars.parquet")
        self.rig.run("load", table, inputs)

        expected = pa.concat_tables(parts)
        loaded = self.rig.front.load_table(table)
        self.assertTrue(loaded.scan().to_arrow().sort_by("id").to_pylist() == expected.to_pylist())
        self.assertTrue(pl.scan_iceberg(loaded).collect().sort("id").to_dicts() == pl.DataFrame(expected).to_dicts())

        start, end = (NEW_YEAR + dt.timedelta(days=day) for day in (3, 4))
        ids = [row["id"] for row in expected.select(["id", "at"]).to_pylist() if start <= row["at"] < end]
        day = loaded.scan(f"at >= '{start.isoformat()}' AND at < '{end.isoformat()}'")
        self.assertEqual([task.file.record_count for task in day.plan_files()], [len(ids)])
        self.assertCountEqual(day.to_arrow()["id"].to_pylist(), ids)
        self.assertCountEqual(pl.scan_iceberg(loaded).filter(pl.col("at") >= start, pl.col("at") < end).collect()["id"].to_list(), ids)

    def test_polars_reads_a_widened_decimal_once_its_files_are_written_again(self) -> None:
        table = self.rig.create("widened", {"id": "long", "fee": "decimal(9,2)"})
        self.rig.run("load", table, "-", "--format", "csv", stdin="id,fee\n1,-1.50\n")
        self.rig.ingest(table, [{"id": 2, "fee": "2.25"}])
        for digits in (12, 14, 38):
            self.rig.alter(table, {"op": "widen", "column": "fee", "type": f"decimal({digits},2)"})
            # The pool's folder may hold the claim for a moment.
            rig.until(lambda: "compacted" in self.rig.run("folder", table, "--rewrite", "--once", "--json"), "no file was written again")
            fees = pl.scan_iceberg(self.rig.front.load_table(table)).collect()["fee"]
            self.assertCountEqual(fees.to_list(), [Decimal("-1.50"), Decimal("2.25")])

    def test_a_damaged_page_and_a_repeated_key_are_refused(self) -> None:
        table = self.rig.create("refused", {"id": "long", "tags": "map<string, double>"})
        file = self.rig.dir / "refused.parquet"
        rows = pa.table({"id": [1], "tags": pa.array([[("first", 1.0), ("other", 2.0)]], SCHEMA.field("tags").type)})
        for checksums, message in ((True, "fails its CRC"), (False, "a key of its own")):
            pq.write_table(rows, file, compression="none", write_page_checksum=checksums)
            file.write_bytes(file.read_bytes().replace(b"other", b"first"))
            self.assertIn(message, self.rig.attempt("load", table, file).stderr)
        self.assertEqual(self.rig.sql(f"FROM {table}"), [])
