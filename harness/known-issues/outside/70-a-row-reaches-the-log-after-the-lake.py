#!/usr/bin/env python3
"""A row is in an attached table, and reaches the table's log only after the attachment. It then shows twice.
Cause: keys are compared when a snapshot is attached or followed, and not when a log is published. The control's row is a new one."""

import pyarrow as pa
from lake import append, iceberg
from rig import CONTROL, fedcat, name, run, sql, table


def case():
    owner = iceberg({"id": pa.int64()})
    append(owner, (1,), *([] if CONTROL else [(2,)]))
    t = table({"id": "long"}, {"name": "log", "kind": "log", "lanes": 1, "location": name()}, key="id")
    fedcat("table", "attach-iceberg", t, owner.metadata_location)
    fedcat("ingest", t, "--source", "log", stdin='{"id": 2}\n', must=CONTROL)
    return "the ids", [[1], [2]], sql(f"FROM {t} ORDER BY id")


run(case)
