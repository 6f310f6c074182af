#!/usr/bin/env python3
"""A Debezium column with a position is remapped to a misspelt field, and back. It then shows the former column's values.
Cause: a remap to another path drops the position. The control does not remap."""

from rig import CONTROL, envelope, main


def case(rig):
    table = rig.create_for_envelopes()
    rig.run("schema", "drop-column", table.name, "status")
    rig.run("schema", "add-column", table.name, "status", "string", "--since", "1000")
    if not CONTROL:
        rig.tell("schema", "remap-column", table.name, "status", "log", "after.statsu")
        rig.tell("schema", "remap-column", table.name, "status", "log", "after.status")
    rig.kafka().send("orders", envelope("c", 505, 1, "former"), envelope("c", 1005, 2, "new"))
    table.publish()
    return "the rows", [(1, None), (2, "new")], table.rows("id, status")


main(case)
