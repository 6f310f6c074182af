#!/usr/bin/env python3
"""A column that Debezium feeds is dropped and added again through the API, while a change from before the drop is not published.
That change shows the dropped value in it. Cause: a mark hides only published records, and the catalog cannot see the log.
In the control, `schema add-column` adds it."""

from rig import CONTROL, alter, envelope, main


def case(rig):
    table = rig.create_for_envelopes()
    rig.kafka().send("orders", envelope("c", 5, 1, "dropped"))
    alter(table, {"op": "drop", "column": "status"})
    if CONTROL:
        rig.run("schema", "add-column", table.name, "status", "string")
    else:
        alter(table, {"op": "add", "column": "status", "type": "string"})
    table.publish()
    return "the rows", [(1, None)], table.rows("id, status")


main(case)
