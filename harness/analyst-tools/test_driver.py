"""The DB-API driver. Generated values must come back as they were sent, as parameters and from a table."""

import datetime as dt
import math
import random
import struct
import unittest
import uuid
from collections.abc import Callable
from decimal import Decimal

import numpy as np
import pandas as pd
import rig
from fedcat import sql

DICE = random.Random(7)
TEXTS = ["", "'", "a''b", "\\", "?", "$1", "--", "/* ' */", "\0", "\u00a0", "é😀", "%s", "NULL", "line\nbreak", '"']


def moment() -> dt.datetime:
    late = dt.datetime(2, 1, 1) + dt.timedelta(days=DICE.randrange(3_650_000), microseconds=DICE.randrange(86_400_000_000))
    return DICE.choice([late, late, dt.datetime(1582, 10, 10), dt.datetime(2018, 11, 4, 0, 30), dt.datetime(1969, 12, 31, 23, 59, 59, 1)])


def real(code: str) -> float:
    return float(DICE.choice([struct.unpack(code, DICE.randbytes(struct.calcsize(code)))[0], -0.0, math.inf, math.nan]))


MAKERS: list[Callable[[], object]] = [
    lambda: DICE.random() < 0.5,
    lambda: DICE.choice([-(2**31), 2**31 - 1, 0]),
    lambda: DICE.choice([-(2**63), 2**63 - 1, 2**53 + 1]),
    lambda: real("f"),
    lambda: real("d"),
    lambda: Decimal(f"{DICE.randrange(-(10**38) + 1, 10**38)}E-10"),
    lambda: moment().date(),
    lambda: moment().time(),
    moment,
    lambda: moment().replace(tzinfo=dt.timezone(dt.timedelta(minutes=DICE.randrange(-720, 720)))),
    lambda: DICE.choice(TEXTS) + DICE.choice(TEXTS),
    lambda: uuid.UUID(int=DICE.getrandbits(128)),
    lambda: DICE.randbytes(DICE.randrange(4)),
]


def generated() -> tuple[object, ...]:
    return tuple(None if DICE.random() < 0.15 else make() for make in MAKERS)


def comparable(row: tuple[object, ...]) -> list[object]:
    return [repr(value) if isinstance(value, float) else str(value) if isinstance(value, uuid.UUID) else value for value in row]


class DriverTest(unittest.TestCase):
    def setUp(self) -> None:
        self.ana = self.enterContext(rig.connect())
        self.ed = self.enterContext(rig.connect("ed", autocommit=True))

    def test_a_parameter_comes_back_as_it_was_sent(self) -> None:
        for _ in range(60):
            row = generated()
            (back,) = self.ana.execute("SELECT " + ", ".join("?" * len(row)), row)
            self.assertEqual(comparable(back), comparable(row))

    def test_a_table_gives_back_what_a_batch_put_in(self) -> None:
        rows = [(n, *generated()) for n in range(300)]
        self.ed.execute("DELETE FROM shop.every_type WHERE true")
        cursor = self.ed.cursor().executemany(f"INSERT INTO shop.every_type VALUES ({', '.join('?' * len(rows[0]))})", rows)
        self.assertEqual(cursor.rowcount, 300)

        cursor = self.ana.execute("SELECT * FROM shop.every_type ORDER BY id")
        self.assertEqual([comparable(row) for row in cursor], [comparable(row) for row in rows])
        kinds = [column[1] for column in cursor.description or []]
        self.assertEqual([kinds[6], kinds[10], kinds[11], kinds[13]], [sql.NUMBER, sql.DATETIME, sql.STRING, sql.BINARY])

    def test_the_values_of_pandas_and_numpy_are_parameters(self) -> None:
        sent = [np.int64(3), np.bool_(True), pd.NA, pd.NaT, np.datetime64("2027-01-02T03:04:05.000006000"), 2**70]
        wanted = (3, True, None, None, dt.datetime(2027, 1, 2, 3, 4, 5, 6), 2**70)
        self.assertEqual(self.ana.execute("SELECT ?, ?, ?, ?, ?, ?", sent).fetchone(), wanted)

    def test_a_value_that_would_change_is_refused(self) -> None:
        for value in pd.Timestamp(1), np.datetime64(1, "ns"), dt.time(1, tzinfo=dt.timezone.utc), Decimal("NaN"), "\ud800", [1], 10**80:
            with self.subTest(repr(value)), self.assertRaises(sql.DataError):
                self.ana.execute("SELECT ?", [value])
        naive = dt.datetime(2027, 1, 1)
        with self.assertRaises(sql.DataError):
            self.ed.cursor().executemany("INSERT INTO shop.notes (id, ts) VALUES (?, ?)", [(1, naive), (2, naive.astimezone())])
        with self.assertRaises(sql.DataError):
            self.ana.execute("SELECT DATE '20000-01-01'").fetchall()

    def test_a_statement_needs_autocommit_and_a_grant(self) -> None:
        self.ed.execute("DELETE FROM shop.notes WHERE true")
        with rig.connect("ed") as careful, self.assertRaisesRegex(sql.NotSupportedError, "autocommit"):
            careful.execute("INSERT INTO shop.notes (id) VALUES (1)")
        with rig.connect(autocommit=True) as reader, self.assertRaisesRegex(sql.ProgrammingError, "edit"):
            reader.execute("INSERT INTO shop.notes (id) VALUES (1)")
        before = self.ana.execute("SELECT count(*) AS \"delete\" FROM shop.notes")
        self.assertEqual(before.fetchall(), [(0,)])

        self.assertEqual(self.ed.execute("INSERT INTO shop.notes (id) VALUES (1), (2), (3)").rowcount, 3)
        self.assertEqual(self.ed.execute("WITH odd AS (SELECT 1 AS n) DELETE FROM shop.notes WHERE id IN (FROM odd)").rowcount, 1)
        self.assertEqual(self.ed.cursor().executemany("UPDATE shop.notes SET status = ? WHERE id = ?", [("a", 2), ("b", 9)]).rowcount, 1)
        self.assertEqual(self.ed.cursor().executemany("DELETE FROM shop.notes WHERE id = ?", []).rowcount, 0)
        self.assertEqual(self.ana.execute("SELECT id, status FROM shop.notes ORDER BY 1").fetchall(), [(2, "a"), (3, None)])
        with rig.connect(version=before.version) as earlier:
            self.assertEqual(earlier.execute("SELECT count(*) FROM shop.notes").fetchall(), [(0,)])

    def test_a_failure_after_rows_is_never_taken_for_the_end(self) -> None:
        with self.assertRaisesRegex(sql.DatabaseError, "late"):
            cursor = self.ana.execute("SELECT if(range < 3000000, range, error('late')) FROM range(3000001)")
            cursor.fetch_arrow_table()
        with self.assertRaisesRegex(sql.DatabaseError, "late"):
            cursor.fetchall()
        self.assertEqual(cursor.execute("SELECT * FROM range(100000000)").fetchmany(2), [(0,), (1,)])
        self.assertEqual(cursor.execute("SELECT * FROM range(20000)").fetch_arrow_table().num_rows, 20000)

    def test_refusals_name_their_cause_and_no_more(self) -> None:
        for query, cause in ("FROM hr.pay", "hr.pay"), ("SELECT nope FROM shop.events", "nope"), ("FROM shop.no", "shop.no"):
            with self.assertRaisesRegex(sql.ProgrammingError, cause) as refusal:
                self.ana.execute(query).fetchall()
            self.assertNotRegex(str(refusal.exception), "Flight|gRPC")
        with self.assertRaisesRegex(sql.ProgrammingError, "expected 1 parameters; found 2"):
            self.ana.execute("SELECT ?", (1, 2))
        with self.assertRaises(sql.OperationalError):
            sql.connect(credential="wrong").execute("SELECT 1")
        with self.assertRaises(sql.InterfaceError):
            sql.connect(credential="two\nlines").execute("SELECT 1")
        with self.assertRaisesRegex(sql.InterfaceError, "only over TLS"):
            sql.connect("grpc://sql.invalid:32010", credential="secret")
