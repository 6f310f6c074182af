#!/usr/bin/env python3
"""In a store that is too large to copy, Polars fails after a decimal is widened, and under is_null() after a struct or an inner field is
added. A limit of 0 stands in for a store of 256 MiB. Cause: Polars' own handling of older files, also on a plain Iceberg table.
The control has the folder write those files again."""

import decimal
import os

import polars as pl
import pyarrow as pa
from pyiceberg.types import DecimalType, LongType, NestedField, StructType
from rig import CONTROL, attempt, create, fedcat, ingest, judge, move, plain_table, py_table, start_catalog, start_front


def answers(table):
    rows = pl.scan_iceberg(table)
    filters = [pl.col("price").is_not_null(), pl.col("ship").is_null(), pl.col("route").struct.field("berth").is_null()]
    return [attempt(lambda: rows.filter(wanted).select("id").collect()["id"].to_list()) for wanted in filters]


plain = plain_table("calls", pa.table({"id": [1], "price": [decimal.Decimal("1.50")], "route": [{"port": "Tema"}]}))
with plain.update_schema() as schema:
    schema.update_column("price", DecimalType(20, 2))
    schema.add_column("ship", StructType(NestedField(9, "imo", LongType())))
    schema.add_column(("route", "berth"), LongType())
print("On a plain Iceberg table:", answers(plain))

os.environ["FEDCAT_JAVA_OPTS"] += " -Dfedcat.front.copied-mib=0"
start_catalog()
create("t.calls", {"id": "long", "price": "decimal(5,2)", "route": "struct<port: string>"})
ingest("t.calls", [{"id": 1, "price": "1.50", "route": {"port": "Tema"}}])
move("t.calls")
fedcat("schema", "widen-column", "t.calls", "price", "decimal(20,2)")
fedcat("schema", "add-column", "t.calls", "ship", "struct<imo: long>")
fedcat("schema", "add-field", "t.calls", "route.berth", "long")
if CONTROL:
    fedcat("folder", "t.calls", "--rewrite", "--once")
judge("the ids that Polars finds under three filters", [[1]] * 3, answers(py_table(start_front(), "t.calls")))
