#!/usr/bin/env python3
"""A column that Debezium feeds is dropped by a command that cannot publish the log, as through the API, and is added again at once.
A change from before the drop shows the dropped value in it. Cause: a mark hides only published records. In the control it can publish."""

from rig import CONTROL, envelope, main


def case(rig):
    table = rig.create_for_envelopes()
    rig.kafka().send("orders", envelope("c", 5, 1, "dropped"))
    rig.tell("schema", "drop-column", table.name, "status", *([] if CONTROL else ["--locations", rig.dir]))
    rig.run("schema", "add-column", table.name, "status", "string")
    table.publish()
    return "the rows", [(1, None)], table.rows("id, status")


main(case)
