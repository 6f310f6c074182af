#!/usr/bin/env python3
"""Debezium's source renames a column, and adds another of the old name. The table follows with a rename, a remap and an added column.
An unpublished change then shows the old column's value in the new one. Cause: only a drop publishes first. The control publishes it."""

from rig import CONTROL, envelope, main


def case(rig):
    table = rig.create_for_envelopes()
    rig.kafka().send("orders", envelope("c", 5, 1, "former"))
    if CONTROL:
        table.publish()
    rig.tell("schema", "rename-column", table.name, "status", "state")
    rig.tell("schema", "remap-column", table.name, "state", "log", "after.state")
    rig.tell("schema", "add-column", table.name, "status", "string")
    table.publish()
    return "the rows", [(1, None)], table.rows("id, status")


main(case)
