#!/usr/bin/env python3
"""A table without a key has a column for the record's timestamp, which the lake that was fed from the same topic lacks. `attach-iceberg
--absent` passes
its check, every event shows twice, and `verify` finds no duplicate.
Breaks P125, P14 and P197.
Cause: SharedKeys and Overlaps compare all columns of a table without a key, also those that are null in the attached rows by definition.
In the control, the table has no such column, and the attachment is refused.
"""

import json

import pyarrow as pa
from lake import append, iceberg
from rig import CONTROL, fedcat, run, sql, table, topic


def case():
    events = [(1, "Busan"), (2, "Callao")]
    owner = iceberg([("id", pa.int64()), ("port", pa.string())])
    append(owner, *events)
    log = topic([json.dumps({"id": number, "port": port}).encode() for number, port in events])
    columns = {"id": "long", "port": "string"}
    t = table(columns, log) if CONTROL else table({**columns, "seen": "timestamptz"}, {**log, "mapping": {"seen": "record_timestamp()"}})
    fedcat("publisher", t, "--once")
    fedcat("table", "attach-iceberg", t, owner.metadata_location, *([] if CONTROL else ["--absent", "seen"]), must=False)
    print(fedcat("verify", t, must=False).stdout)
    return "the ids", [[1], [2]], sql(f"SELECT id FROM {t} ORDER BY 1")


run(case)
