#!/usr/bin/env python3
"""A table that Debezium feeds is ordered by a column of its own. Its log is trimmed to its end, and a column is dropped and added again.
Debezium then repeats a change from before the drop, and the new column shows the dropped value.
Breaks P116. Cause: `AddedColumns` learns from the log's last records how far the source had come. In the control, the log keeps them."""

from rig import CONTROL, envelope, main


def case(rig):
    kafka, upsert = rig.kafka(), {"format": "debezium", "order_by": ["version"]}
    table = rig.create("orders", {"id": "long", "version": "long", "status": "string"}, upsert, location=kafka.topic("orders"))
    key, change = envelope("c", 5, 1, "dropped")
    change["after"]["version"], change["source"]["ts_ms"] = 1, 900
    kafka.send("orders", (key, change))
    table.publish()
    table.move()
    if not CONTROL:
        kafka.trim("orders", 1)
    rig.run("schema", "drop-column", table.name, "status")
    rig.run("schema", "add-column", table.name, "status", "string")
    kafka.send("orders", (key, change))
    table.publish()
    return "the rows", [(1, None)], table.rows("id, status")


main(case)
