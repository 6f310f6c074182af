#!/usr/bin/env python3
"""A row is in an attached table, and an INSERT adds it again. It then shows twice.
Cause: only ingests and publishers compare new rows with an attached table. The control's row is a new one."""

import pyarrow as pa
from lake import append, iceberg
from rig import CONTROL, fedcat, run, sql, table


def case():
    owner = iceberg({"id": pa.int64()})
    append(owner, (1,), *([] if CONTROL else [(2,)]))
    t = table({"id": "long"}, key="id")
    fedcat("table", "attach-iceberg", t, owner.metadata_location)
    fedcat("sql", f"INSERT INTO {t} VALUES (2)", must=CONTROL)
    return "the ids", [[1], [2]], sql(f"FROM {t} ORDER BY id")


run(case)
