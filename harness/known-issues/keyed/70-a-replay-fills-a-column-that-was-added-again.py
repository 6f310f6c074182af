#!/usr/bin/env python3
"""A column that Debezium feeds is dropped, with all published, and added again. Debezium then repeats a change from before the drop.
The new column shows the dropped value if the table also keeps the envelope's `ts_ms`, or is ordered by `source.ts_ms`.
Breaks P116. Cause: `Repeats` spares a row only in the order of `source.lsn`, and if all other columns are equal. The envelope's time is
new in a replay. The control has no replay."""

from rig import CONTROL, envelope, main


def sent_at(time):
    key, value = envelope("c", 5, 1, "dropped")
    return key, {**value, "ts_ms": time, "source": {**value["source"], "ts_ms": 900}}


def case(rig):
    kafka, found = rig.kafka(), []
    for name, order, time in (("stamped", "lsn", "ts_ms"), ("timed", "ms", "source.ts_ms")):
        columns, upsert = {"id": "long", "lsn": "long", "ms": "long", "status": "string"}, {"format": "debezium", "order_by": [order]}
        table = rig.create(name, columns, upsert, location=kafka.topic(name), mapping={"lsn": "source.lsn", "ms": time})
        kafka.send(name, sent_at(1000))
        table.publish()
        rig.run("schema", "drop-column", table.name, "status")
        rig.run("schema", "add-column", table.name, "status", "string")
        if not CONTROL:
            kafka.send(name, sent_at(2000))
        table.publish()
        found += table.rows("id, status")
    return "the two tables' rows", [(1, None), (1, None)], found


main(case)
