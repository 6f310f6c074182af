#!/usr/bin/env python3
"""A table of two partitions is ordered by `source.ts_ms`. One transaction updates a row, whose long value is left out, and truncates.
If a publish falls between the two, the row stays, and no bad record says so. All records lie in one partition.
Breaks P102. Cause: the completed row is an edit's, for which `Truncations` has neither a place nor a lane.
In the control, no publish falls between."""

from rig import CONTROL, envelope, main


def change(op, lsn, time, status=None):
    key, value = envelope(op, lsn, 1, status)
    value["source"]["ts_ms"] = time
    return (None, {**value, "after": None}, {"partition": 0}) if op == "t" else (key, value, {"partition": 0})


def case(rig):
    kafka, upsert = rig.kafka(), {"format": "debezium", "order_by": ["ms"]}
    log = {"location": kafka.topic("orders", 2), "lanes": 2, "mapping": {"ms": "source.ts_ms"}}
    table = rig.create("orders", {"id": "long", "status": "string", "ms": "long"}, upsert, **log)
    kafka.send("orders", change("c", 5, 1000, "long" * 900), change("u", 11, 2000, "__debezium_unavailable_value"))
    if not CONTROL:
        table.publish()
    kafka.send("orders", change("t", 12, 2000))
    table.publish()
    rig.tell("bad-records", table.name)
    return "the rows", [], table.rows("id")


main(case)
