#!/usr/bin/env python3
"""A column of a Debezium table is added late, and remapped to its field so that the log's records show their values. Updates that left
its long value
out then read as the text __debezium_unavailable_value, and the hand-off stores that.
Breaks P105.
Cause: Completions looks only at the columns that a record is published with, and KeyedRules.requireRemappable allows the remap while
the log shows
rows.
In the control, the column is added and remapped before the publish. A refusal of the remap counts as right.
"""

import json

from rig import CONTROL, main

PLACEHOLDER = "__debezium_unavailable_value"


def update(key, lsn):
    """An update that leaves the long value of `notes` as it was."""
    return json.dumps({"id": key}), {"before": None, "after": {"id": key, "notes": PLACEHOLDER}, "source": {"lsn": lsn}, "op": "u"}


def case(rig):
    kafka = rig.kafka()
    table = rig.create(
        "orders",
        {"id": "long", "lsn": "long"},
        {"format": "debezium", "order_by": ["lsn"]},
        location=kafka.topic("orders"),
        mapping={"lsn": "source.lsn"},
    )
    kafka.send("orders", update(1, 10))
    if not CONTROL:
        table.publish()
    rig.run("schema", "add-column", table.name, "notes", "string")
    rig.tell("schema", "remap-column", table.name, "notes", "log", "after.notes")
    table.publish()
    table.move()
    return "the rows", [(1, None)], table.rows("id, notes")


main(case)
