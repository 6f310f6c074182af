"""Compares PyIceberg and Polars, reading through the front, with a record of what was written.

It has every type, with edge values, in all three stores, through corrections and changes of schema, and while rows move.
"""

import base64
import datetime as dt
import math
import operator
import unittest
import uuid
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

import polars as pl
import rig
from pyiceberg import expressions
from rig import Row

STAMPS = [dt.datetime(2027, 1, 4, 8, 0, 0, 123456), dt.datetime(1969, 12, 31, 23, 59, 59, 999999), dt.datetime.min, dt.datetime.max]
FLOATS = [0.0, -0.0, math.nan, math.inf, -math.inf]
# The first two values of each column are the constants of its filters.
COLUMNS: dict[str, tuple[str, list[Any]]] = {
    "b": ("boolean", [True, False]),
    "i": ("int", [7, -1, 0, 2**31 - 1, -(2**31)]),
    "l": ("long", [2**53 + 1, -1, 0, 2**63 - 1, -(2**63)]),
    "f": ("float", [1.5, *FLOATS, -2.25]),
    "d": ("double", [0.1, *FLOATS, 5e-324]),
    "dec9": ("decimal(9,2)", [Decimal(text) for text in ("12.34", "-0.01", "9999999.99", "-9999999.99")]),
    "dec18": ("decimal(18,4)", [Decimal(text) for text in ("12.3400", "-0.0001", "99999999999999.9999")]),
    "dec38": ("decimal(38,10)", [Decimal(text) for text in ("1.0000000001", "-5.0000000000", "9" * 28 + "." + "9" * 10)]),
    "day": ("date", [dt.date(2027, 1, 4), dt.date(1969, 12, 31), dt.date.min, dt.date.max, dt.date(1582, 10, 10)]),
    "tod": ("time", [dt.time(16, 30, 0, 123456), dt.time.min, dt.time.max]),
    "ts": ("timestamp", STAMPS),
    "tz": ("timestamptz", [stamp.replace(tzinfo=dt.timezone.utc) for stamp in STAMPS]),
    "s": ("string", ["Santos", "x" * 40 + "b", "", "x" * 40 + "a", "😀 é", "Ａ"]),
    "u": ("uuid", [uuid.UUID(int=number) for number in (5, 2**127 + 9, 0, 2**128 - 1)]),
    "bin": ("binary", [b"ab", b"\xff" * 20, b"", b"\0\x80"]),
}
COMPARISONS = {operator.eq: expressions.EqualTo, operator.lt: expressions.LessThan, operator.ge: expressions.GreaterThanOrEqual}


def as_json(value: Any) -> Any:
    if isinstance(value, float) and not math.isfinite(value):
        return "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, (dt.date, dt.time)):
        return value.isoformat()
    if isinstance(value, Decimal):
        return format(value, "f")
    return str(value) if isinstance(value, uuid.UUID) else value


def plain(value: Any) -> Any:
    return value.bytes if isinstance(value, uuid.UUID) else value


def comparable(rows: Iterable[Row]) -> list[Row]:
    """Floats become text, so that NaN equals itself and -0.0 differs from 0.0."""
    texts = [{name: repr(value) if isinstance(value, float) else plain(value) for name, value in row.items()} for row in rows]
    return sorted(texts, key=operator.itemgetter("id"))


class LedgerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = rig.shared()
        self.values = {name: values for name, (_, values) in COLUMNS.items()}
        self.ledger: list[Row] = []
        self.table = self.rig.create(self._testMethodName, {"id": "long"} | {name: kind for name, (kind, _) in COLUMNS.items()})

    def test_in_three_stores_and_through_changes_of_schema(self) -> None:
        self.compare_rows()
        for to in ("files", "rows"):
            self.add(40)
            self.rig.drain(self.table, "log", to)
        self.add(40)
        self.rig.run("correct", self.table, "-", stdin='{"key":{"id":41},"set":{"s":"Santos","i":null}}\n{"key":{"id":42},"delete":true}\n')
        self.ledger[41].update(s="Santos", i=None)
        del self.ledger[42]
        self.compare_rows()
        self.compare_filters()

        self.rig.alter(
            self.table,
            {"op": "add", "column": "extra", "type": "decimal(38,2)"},
            {"op": "rename", "column": "s", "to": "port"},
            {"op": "drop", "column": "l"},
            {"op": "add", "column": "l", "type": "long"},
            {"op": "widen", "column": "i", "type": "long"},
            {"op": "widen", "column": "f", "type": "double"},
        )
        self.values.update(extra=[Decimal("-1.00"), Decimal("80.00")], port=self.values.pop("s"))
        for row in self.ledger:
            row.update(extra=None, l=None, port=row.pop("s"))
        self.add(40)
        self.compare_rows()
        self.compare_filters()

    def test_while_rows_move_and_a_column_comes_and_goes(self) -> None:
        """A read has every row whose ingest had ended, and no row twice or changed."""
        self.rig.move(self.table, "log", "rows", 1000)
        self.rig.move(self.table, "rows", "files", 1000)
        saved = 0

        def write() -> None:
            nonlocal saved
            for _ in range(5):
                self.rig.alter(self.table, {"op": "add", "column": "passing", "type": "int"})
                self.add(200)
                saved = len(self.ledger)
                self.rig.alter(self.table, {"op": "drop", "column": "passing"})
            self.rig.drain(self.table, "log", "rows")
            self.rig.drain(self.table, "rows", "files")

        names = ("id", *self.values)
        with ThreadPoolExecutor() as threads:
            writing = threads.submit(write)
            while not writing.done():
                least = saved
                loaded = self.rig.front.load_table(self.table)
                for read in (loaded.scan(selected_fields=names).to_arrow(), pl.scan_iceberg(loaded).select(names).collect().to_arrow()):
                    seen = set(read["id"].to_pylist())
                    expected = [row for row in self.ledger[:] if row["id"] < least or row["id"] in seen]
                    self.assertEqual(comparable(read.to_pylist()), comparable(expected))
            writing.result()
        self.compare_rows()

    def add(self, count: int) -> None:
        first = self.ledger[-1]["id"] + 1 if self.ledger else 0
        rows = [
            {"id": n} | {name: [*values, None][n % (len(values) + 1)] for name, values in self.values.items()}
            for n in range(first, first + count)
        ]
        self.ledger.extend(rows)
        self.rig.ingest(self.table, ({name: as_json(value) for name, value in row.items()} for row in rows))

    def compare_rows(self) -> None:
        loaded = self.rig.front.load_table(self.table)
        for read in (loaded.scan().to_arrow(), pl.scan_iceberg(loaded).collect().to_arrow()):
            self.assertEqual(comparable(read.to_pylist()), comparable(self.ledger))
        self.assertEqual(loaded.scan().count(), len(self.ledger))
        self.assertEqual(pl.scan_iceberg(loaded).select(pl.len()).collect().item(), len(self.ledger))

    def compare_filters(self) -> None:
        loaded = self.rig.front.load_table(self.table)
        scan = pl.scan_iceberg(loaded)
        types = scan.collect_schema()
        for name, values in self.values.items():
            present = [row for row in self.ledger if row[name] is not None]
            nans = [row["id"] for row in present if row[name] != row[name]]
            filters = [
                (expressions.NotNull(name), pl.col(name).is_not_null(), [row["id"] for row in present], nans[:0]),
                (expressions.IsNull(name), pl.col(name).is_null(), [row["id"] for row in self.ledger if row[name] is None], []),
            ]
            for compare, make in COMPARISONS.items():
                for constant in values[:2]:
                    # In Polars, NaN is greater than every number.
                    filters.append(
                        (
                            make(name, constant),
                            compare(pl.col(name), pl.lit(plain(constant), types[name])),
                            [row["id"] for row in present if compare(row[name], constant)],
                            nans if compare is operator.ge else [],
                        )
                    )
            for in_iceberg, in_polars, ids, only_in_polars in filters:
                with self.subTest(str(in_polars)):
                    self.assertEqual(sorted(loaded.scan(in_iceberg, ("id",)).to_arrow()["id"].to_pylist()), ids)
                    self.assertEqual(sorted(scan.filter(in_polars).select("id").collect()["id"]), sorted(ids + only_in_polars))
