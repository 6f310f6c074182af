#!/usr/bin/env python3
"""A keyed table has a string key, and its topic's keys are Avro records under a schema that is a union of null and the record, as for
an optional
struct. A tombstone deletes nothing, and nothing reports it.
Breaks P102 and keyed-tables.md (a tombstone's key may have a field for each key column, in Avro).
Cause: RecordDecoder.hasFields takes only a schema of the type RECORD for one with fields. So Tombstones takes the whole record, as JSON
text, for the
key.
In the control, the key's schema is the record alone.
"""

import json

from rig import CONTROL, avro, catalog, fedcat, name, record, register, run, sql, topic


def case():
    of_key = record("Key", id="string") if CONTROL else ["null", record("Key", id="string")]
    of_value = record(id="string", status="string")
    key_name, value_name = register(of_key), register(of_value)
    log = topic(
        [
            {"key": key_name + avro(of_key, {"id": key}), "value": status and value_name + avro(of_value, {"id": key, "status": status})}
            for key, status in [("a", "placed"), ("b", "placed"), ("a", None)]
        ]
    )
    catalog()
    t = name() + ".t"
    fedcat(
        "table",
        "create",
        "-f",
        "-",
        stdin=json.dumps(
            {
                "table": t,
                "upsert": {},
                "columns": [{"name": "id", "type": "string", "key": True}, {"name": "status", "type": "string"}],
                "sources": [log, {"name": "files", "kind": "files", "location": t + "/files"}],
            }
        ),
    )
    fedcat("publisher", t, "--once")
    return "the keys", [["b"]], sql(f"SELECT id FROM {t} ORDER BY 1")


run(case)
