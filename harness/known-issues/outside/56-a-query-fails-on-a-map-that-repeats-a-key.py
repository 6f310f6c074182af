#!/usr/bin/env python3
"""An attached file has a map that repeats a key. The last value should count, but a query fails if the column is wider than the field.
Cause: DuckDB casts the map inside its scan, before fedcat can drop the earlier entry. The control's keys differ."""

import pyarrow as pa
from lake import append, iceberg, read_lake
from rig import CONTROL, run


def case():
    owner = iceberg({"id": pa.int64(), "dues": pa.map_(pa.string(), pa.int32())})
    append(owner, (1, [("tug" if CONTROL else "pilot", 1), ("pilot", 2)]))
    return "the due", [[2]], read_lake({"id": "long", "dues": "map<string, long>"}, owner, "SELECT dues['pilot'] FROM {}")


run(case)
