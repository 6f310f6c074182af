import datetime as dt
import unittest

import pandas as pd
import rig
import sqlalchemy as sa


def engine(name: str = "ana", rest: str = "/shop", **options: str) -> sa.engine.Engine:
    return sa.create_engine(f"fedcat://{name}:{rig.secret(name)}@{rig.ADDRESS}{rest}", **options)


class SqlAlchemyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.connection = self.enterContext(engine().connect())
        self.events = sa.Table("events", sa.MetaData(), autoload_with=self.connection)

    def rows(self, query: sa.sql.Executable) -> list[tuple[object, ...]]:
        return [tuple(row) for row in self.connection.execute(query)]

    def test_reflection_shows_what_the_caller_may_read(self) -> None:
        inspector = sa.inspect(self.connection)
        self.assertEqual(inspector.get_schema_names(), ["shop"])
        self.assertEqual(inspector.get_table_names("hr"), [])
        self.assertFalse(inspector.has_table("pay", "hr"))
        self.assertEqual([column["name"] for column in inspector.get_columns("orders_2")], ["id", "Order", "items"])
        everything = sa.MetaData()
        everything.reflect(self.connection)
        self.assertEqual(len(everything.tables), 5)
        for table in everything.tables.values():
            self.rows(sa.select(table).limit(1))
            self.rows(sa.select(*(sa.cast(sa.null(), column.type) for column in table.columns)))

    def test_queries_give_what_python_computes(self) -> None:
        c = self.events.c
        noon = dt.datetime(2027, 1, 2, 12)
        for condition, wanted in [
            (c.ts < noon, lambda event: event["ts"] < noon),
            (c.status.contains("%", autoescape=True), lambda event: event["status"] == "50%"),
            (c.status.in_(["it's", "x"]), lambda event: event["status"] == "it's"),
            (c.id.in_([]), lambda event: False),
            (c.status.regexp_match("e"), lambda event: event["status"] == "new"),
            (c.id % 7 == 1, lambda event: event["id"] % 7 == 1),
        ]:
            with self.subTest(str(condition)):
                found = self.rows(sa.select(c.id).where(condition).order_by(c.id).offset(2).limit(500))
                self.assertEqual(found, [(event["id"],) for event in rig.EVENTS if wanted(event)][2:502])

    @unittest.skipIf(sa.__version__.startswith("1."), "it cannot number its parameters")
    def test_a_parameter_may_be_grouped_by(self) -> None:
        day = sa.func.date_trunc("day", self.events.c.ts)
        self.assertEqual(self.rows(sa.select(day, sa.func.count()).group_by(day).order_by(day))[0], (dt.datetime(2027, 1, 1), 206))

    @unittest.skipIf(sa.__version__.startswith("1."), "it lacks the operator")
    def test_whole_numbers_are_divided_exactly(self) -> None:
        self.assertEqual(self.rows(sa.select((self.events.c.id + 2**53) // 1).where(self.events.c.id == 1)), [(2**53 + 1,)])

    def test_pandas_reads_and_with_autocommit_appends(self) -> None:
        wanted = pd.DataFrame(rig.EVENTS)
        whole = pd.read_sql_table("events", self.connection).sort_values("id", ignore_index=True)
        pd.testing.assert_frame_equal(whole, wanted, check_dtype=False)
        some = pd.read_sql(sa.text("SELECT * FROM events WHERE id < :n ORDER BY id"), engine(), params={"n": 5})
        pd.testing.assert_frame_equal(some, wanted[:5], check_dtype=False)
        self.assertEqual(pd.read_sql("SELECT count(*) AS n FROM shop.events", engine(rest="")).n[0], 1000)

        with self.assertRaisesRegex(Exception, "autocommit"):
            wanted.to_sql("notes", engine("ed"), if_exists="append", index=False)
        with engine("ed", "/shop?autocommit=true").begin() as editor:
            editor.execute(sa.text("DELETE FROM shop.notes WHERE true"))
        wanted.to_sql("notes", engine("ed", isolation_level="AUTOCOMMIT"), if_exists="append", index=False)
        pd.testing.assert_frame_equal(pd.read_sql("FROM notes ORDER BY id", self.connection), wanted, check_dtype=False)

    def test_a_bare_url_takes_the_credential_of_the_environment(self) -> None:
        self.assertEqual(sa.inspect(sa.create_engine(f"fedcat://{rig.ADDRESS}")).get_schema_names(), ["hr", "shop"])
