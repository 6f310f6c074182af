#!/usr/bin/env python3
"""A Debezium table forgets its deletes, and is filled from a server whose positions are lower. A column with a position is then null.
Cause: the position is a place in the former server. The control sets it to 0."""

from rig import CONTROL, envelope, main


def case(rig):
    table = rig.create_for_envelopes()
    rig.run("schema", "drop-column", table.name, "status")
    rig.run("schema", "add-column", table.name, "status", "string", "--since", "1000")
    if CONTROL or not rig.tell("table", "upsert", table.name, "--forget-deletes"):
        rig.run("schema", "remap-column", table.name, "status", "log", "after.status", "--since", "0")
    rig.kafka().send("orders", envelope("c", 25, 1, "new"))
    table.publish()
    return "the rows", [(1, "new")], table.rows("id, status")


main(case)
