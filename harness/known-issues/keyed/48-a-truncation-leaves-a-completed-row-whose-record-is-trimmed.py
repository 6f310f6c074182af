#!/usr/bin/env python3
"""A table of two partitions is ordered by `source.ts_ms`. One transaction updates a row, whose long value is left out, and truncates.
If the update is published, moved and trimmed between the two, the row stays. A bad record says so.
Breaks P102. Cause: the completed row is an edit's, and only the log has its place. In the control, the log is not trimmed."""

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
    table.publish()
    table.move()
    if not CONTROL:
        kafka.trim("orders", 2)
    kafka.send("orders", change("t", 12, 2000))
    table.publish()
    rig.tell("bad-records", table.name)
    return "the rows", [], table.rows("id")


main(case)
