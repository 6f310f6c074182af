#!/usr/bin/env python3
"""An attached file has a map that repeats a key. Parquet says that the last value counts, but a query of that column fails.
Cause: DuckDB, which decodes attached files, takes no such map. The control's keys differ."""

import pyarrow as pa
from lake import append, iceberg, read_lake
from rig import CONTROL, run


def case():
    owner = iceberg({"id": pa.int64(), "dues": pa.map_(pa.string(), pa.int64())})
    append(owner, (1, [("tug" if CONTROL else "pilot", 1), ("pilot", 2)]))
    return "the due", [[2]], read_lake({"id": "long", "dues": "map<string, long>"}, owner, "SELECT dues['pilot'] FROM {}")


run(case)
