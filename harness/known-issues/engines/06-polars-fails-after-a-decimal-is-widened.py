#!/usr/bin/env python3
"""After 'schema widen-column' on a decimal, Polars cannot read the table through the front until an operator rewrites its files.
It breaks P140. The journal (polars-filters-lost-rows.md) and docs/iceberg-rest.md admit it, but docs/known-issues.md does not list it.
The control does not widen. Cause: Polars refuses a file whose decimal is narrower than its column, also on a plain Iceberg table.
ServedManifest.ofAttached gives it a converted copy of such a file, and ServedManifest.ofOwn does not.
"""

from decimal import Decimal

import polars as pl
import pyarrow as pa
from pyiceberg.types import DecimalType
from rig import CONTROL, attempt, create, fedcat, ingest, judge, move, plain_table, py_table, start_catalog, start_front

start_catalog()
front = start_front()
create("t.fees", {"id": "long", "fee": "decimal(9,2)"})
ingest("t.fees", [{"id": 1, "fee": 12.5}])
move("t.fees")
plain = plain_table("fees", pa.table({"fee": pa.array([Decimal("12.50")], pa.decimal128(9, 2))}))
if not CONTROL:
    fedcat("schema", "widen-column", "t.fees", "fee", "decimal(12,2)")
    plain.update_schema().update_column("fee", DecimalType(12, 2)).commit()


def fees(table):
    return attempt(lambda: [str(fee) for fee in pl.scan_iceberg(table).collect()["fee"]])


print("On a plain Iceberg table:", fees(plain))
judge("the fees that Polars reads", ["12.50"], fees(py_table(front, "t.fees")))
