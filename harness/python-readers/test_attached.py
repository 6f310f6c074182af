"""Files that pyarrow wrote and an owner added to its table read alike in fedcat's SQL, and in PyIceberg and Polars through the front."""

import datetime as dt
import os
import unittest
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import rig
from pyiceberg.expressions import EqualTo
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.schema import Schema
from pyiceberg.typedef import Record
from pyiceberg.types import NestedField

MOMENT = dt.datetime(2027, 1, 4, 8, 0, 0, 123000)
EPOCH = dt.datetime(1970, 1, 1)
BEFORE = dt.datetime(1969, 12, 31, 23, 59, 59)
UTC = dt.timezone.utc


class Column(NamedTuple):
    type: str
    stored: Any
    values: list[Any]
    in_sql: list[str | None]


def same(kind: str, values: list[Any], stored: Any, in_sql: list[str | None] | None = None) -> Column:
    return Column(kind, pa.array(values, stored), values, in_sql or [str(value) for value in values])


LABELS = {
    "plain": Column("string", pa.array([b"O'Hare", "São Paulo".encode()]), ["O'Hare", "São Paulo"], ["O'Hare", "São Paulo"]),
    "text": Column("binary", pa.array(["\\x41", "é"]), [b"\\x41", "é".encode()], ["\\x5Cx41", "\\xC3\\xA9"]),
    "json": Column("string", pa.array(['{"a": 1}', "[]"], pa.json_()), ['{"a": 1}', "[]"], ['{"a": 1}', "[]"]),
    "small": same("long", [-128, 127], pa.int8()),
    "zoned": Column(
        "timestamp",
        pa.array([MOMENT, BEFORE], pa.timestamp("us", "UTC")),
        [MOMENT, BEFORE],
        ["2027-01-04 08:00:00.123", "1969-12-31 23:59:59"],
    ),
    "clock": same("time", [dt.time(16, 30), dt.time(9)], pa.time64("us")),
    "fee": same("decimal(10,2)", [Decimal("-1.00"), Decimal("80.00")], pa.decimal128(10, 2)),
}
UNITS = {
    "millis": same("timestamp", [MOMENT, BEFORE], pa.timestamp("ms"), ["2027-01-04 08:00:00.123", "1969-12-31 23:59:59"]),
    "nanos": Column(
        "timestamptz",
        pa.array([1999, -1999], pa.timestamp("ns", "UTC")),
        [EPOCH.replace(tzinfo=UTC) + dt.timedelta(microseconds=n) for n in (1, -1)],
        ["1970-01-01 00:00:00.000001+00", "1969-12-31 23:59:59.999999+00"],
    ),
    "time_millis": same("time", [dt.time(16, 30), dt.time(9)], pa.time32("ms")),
    "time_nanos": Column(
        "time",
        pa.array([86_399_999_999_999, 1999], pa.time64("ns")),
        [dt.time.max, dt.time(0, 0, 0, 1)],
        ["23:59:59.999999", "00:00:00.000001"],
    ),
    "unsigned": same("long", [2**32 - 1, 1], pa.uint32()),
    "bytes": same("int", [255, 1], pa.uint8()),
    "fixed": same("binary", [b"ab", b"cd"], pa.binary(2), ["ab", "cd"]),
    "nulls": Column("string", pa.nulls(2), [None, None], [None, None]),
}
INT96 = {"legacy": same("timestamp", [MOMENT, BEFORE], pa.timestamp("us"), ["2027-01-04 08:00:00.123", "1969-12-31 23:59:59"])}


class AttachedTest(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = rig.shared()

    def test_a_field_that_is_annotated_otherwise_keeps_its_values(self) -> None:
        self.check("labels", LABELS)

    def test_other_units_are_converted(self) -> None:
        self.check("units", UNITS)

    def test_int96_is_a_timestamp(self) -> None:
        self.check("int96", INT96, use_deprecated_int96_timestamps=True)

    def test_times_and_decimals_of_an_unchanged_file_are_filtered_rightly(self) -> None:
        self.check("usual", {name: LABELS[name] for name in ("clock", "fee")})

    def test_columns_that_are_wider_than_the_owners_fields(self) -> None:
        columns = {"n": same("int", [7, -1], pa.int32()), "fee": LABELS["fee"]}
        table = self.check("widened", columns)
        for wider in ({"n": "long", "fee": "decimal(12,2)"}, {"fee": "decimal(38,2)"}):
            self.rig.alter(table, *({"op": "widen", "column": name, "type": kind} for name, kind in wider.items()))
            self.compare(table, columns)

    def test_pyiceberg_lets_a_missing_field_pass_a_negation_also_in_a_plain_table(self) -> None:
        """Once this fails, the differential test can give PyIceberg such filters."""
        table = self.rig.plain.create_table("plain.negated", pa.schema([("id", pa.int64())]))
        table.append(pa.table({"id": [1]}))
        table.update_schema().union_by_name(pa.schema([("n", pa.int64())])).commit()
        self.assertEqual(table.scan("n != 5").to_arrow().to_pylist(), [{"id": 1, "n": None}])
        self.assertEqual(table.scan("n != 5 AND n IS NOT NULL").to_arrow().to_pylist(), [])

    def test_fields_without_ids_go_by_the_name_mapping(self) -> None:
        owners = self.rig.plain.create_table("plain.mapped", pa.schema([("id", pa.int64()), ("harbour", pa.string())]))
        none = pa.table({"harbour": ["Santos"], "id": [1]})
        some = with_ids(pa.table({"id": [2]})).append_column("harbour", pa.array(["Durban"]))
        owners.add_files([self.write(none), self.write(some)])
        owners.update_schema().rename_column("harbour", "port").commit()
        owners.append(pa.table({"id": [3], "port": ["Busan"]}))
        table = self.rig.create("mapped", {"id": "long", "port": "string"})
        self.rig.run("table", "attach-iceberg", table, owners.metadata_location)
        os.remove(owners.metadata_location.removeprefix("file://"))
        self.compare(table, {"port": same("string", ["Santos", "Durban", "Busan"], pa.string())})

    def test_an_old_writers_bounds_hide_no_row_from_a_footer_a_page_or_a_manifest(self) -> None:
        prices = same("decimal(13,2)", [Decimal("1.00"), Decimal("24.00")], pa.decimal128(13, 2))
        rows = pa.table({"id": [1, 2], "price": prices.stored})
        path = Path(self.write(with_ids(rows), use_dictionary=False, compression="zstd"))
        right, wrong = (b"\6" + cents.to_bytes(6, "big") for cents in (100, 200))
        writer = f"arrow version {pa.cpp_version_info.major}.".encode()
        path.write_bytes(path.read_bytes().replace(right, wrong).replace(writer, b"arrow version 03."))
        owners = self.rig.plain.create_table("plain.old", rows.schema)
        owners.add_files([str(path)])
        table = self.rig.create("old", {"id": "long", "price": prices.type})
        self.rig.run("table", "attach-iceberg", table, owners.metadata_location)
        self.compare(table, {"price": prices})

    def test_what_icebergs_readers_would_not_convert_is_refused(self) -> None:
        columns = {"id": "long", "a": "int", "b": "float", "c": "decimal(10,2)", "d": "string", "e": "timestamp", "f": "string"}
        rows = pa.table({"id": [1], "a": [1.5], "b": [0.1], "c": [Decimal("1.005")], "d": [7], "e": [0], "f": [["x"]]})
        done = self.rig.attempt("table", "attach-iceberg", self.rig.create("misfits", columns), self.owners("misfits", columns, rows))
        self.assertNotEqual(done.returncode, 0)
        for column in "abcdef":
            self.assertRegex(done.stderr, f"'{column}' needs its field as .* has the field '{column}' as ")

    def check(self, name: str, columns: dict[str, Column], **options: object) -> str:
        types = {"id": "long"} | {column: each.type for column, each in columns.items()}
        rows = pa.table({"id": [1, 2]} | {column: each.stored for column, each in columns.items()})
        table = self.rig.create(name, types)
        self.rig.run("table", "attach-iceberg", table, self.owners(name, types, rows, **options))
        self.compare(table, columns)
        return table

    def compare(self, table: str, columns: dict[str, Column]) -> None:
        texts = ", ".join(f'"{name}"::varchar AS "{name}"' for name in columns)
        # With a limit, fedcat reads the files itself. Without one, DuckDB does.
        for rows in (table, f"(FROM {table} LIMIT 9)"):
            found = self.rig.sql(f"SELECT {texts} FROM {rows} ORDER BY id")
            self.assertEqual({name: [row[name] for row in found] for name in columns}, {n: c.in_sql for n, c in columns.items()})
        filtered = {name: column for name, column in columns.items() if column.values[0] is not None}
        quoted = {name: str(column.in_sql[0]).replace("'", "''") for name, column in filtered.items()}
        counts = ", ".join(f"""(SELECT sum(id) FROM {table} WHERE "{name}" = '{text}') AS "{name}" """ for name, text in quoted.items())
        self.assertEqual(self.rig.sql("SELECT " + counts), [dict.fromkeys(filtered, 1)])

        loaded = self.rig.front.load_table(table)
        expected = {name: column.values for name, column in columns.items()}
        self.assertEqual(loaded.scan().to_arrow().sort_by("id").select(list(columns)).to_pydict(), expected)
        self.assertEqual(pl.scan_iceberg(loaded).collect().sort("id").select(list(columns)).to_dict(as_series=False), expected)
        for name, column in filtered.items():
            with self.subTest(name):
                self.assertEqual(loaded.scan(EqualTo(name, column.values[0])).to_arrow()["id"].to_pylist(), [1])
                scan = pl.scan_iceberg(loaded)
                value = pl.lit(column.values[0], scan.collect_schema()[name])
                self.assertEqual(scan.filter(pl.col(name) == value).collect()["id"].to_list(), [1])

    def owners(self, name: str, types: dict[str, str], rows: Any, **options: object) -> str:
        """Lists a file as it is, without the checks of add_files, and returns the table's metadata file."""
        schema = Schema(*(NestedField(i, column, kind) for i, (column, kind) in enumerate(types.items(), 1)))
        owners = self.rig.plain.create_table(f"plain.{name}", schema)
        path = self.write(with_ids(rows), **options)
        file = DataFile.from_args(
            content=DataFileContent.DATA,
            file_path=path,
            file_format=FileFormat.PARQUET,
            partition=Record(),
            record_count=len(rows),
            file_size_in_bytes=os.path.getsize(path),
        )
        file.spec_id = 0
        with owners.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(file)
        return str(owners.metadata_location)

    def write(self, rows: Any, **options: object) -> str:
        path = f"{self.rig.dir}/{uuid.uuid4()}.parquet"
        pq.write_table(rows, path, store_schema=False, **options)
        return path


def with_ids(rows: Any) -> Any:
    fields = [field.with_metadata({"PARQUET:field_id": str(i)}) for i, field in enumerate(rows.schema, 1)]
    return pa.Table.from_arrays(rows.columns, schema=pa.schema(fields))
