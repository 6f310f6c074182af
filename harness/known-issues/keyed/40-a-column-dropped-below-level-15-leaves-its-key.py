#!/usr/bin/env python3
"""A column is dropped below format level 15, and added again through the API, without `needs_known_past`.
A record from before the drop shows the dropped value in it.
Cause: the catalog keeps no trace of that key, unless it has a backup. The control has the newest level."""

from rig import CONTROL, alter, main


def case(rig):
    if not CONTROL:
        rig.start_with_release("b23ec63d")
    kafka = rig.kafka()
    table = rig.create("stock", {"id": "long", "size": "int"}, None, location=kafka.topic("stock"))
    kafka.send("stock", ("1", {"id": 1, "size": 7}))
    rig.run("schema", "drop-column", table.name, "size")
    rig.run("cluster", "down", "--dir", rig.dir + "/cluster")
    rig.run("cluster", "up", "--dir", rig.dir + "/cluster")
    rig.run("cluster", "upgrade")
    alter(table, {"op": "add", "column": "size", "type": "int"})
    table.publish()
    return "the rows", [(1, None)], table.rows("id, size")


main(case)
