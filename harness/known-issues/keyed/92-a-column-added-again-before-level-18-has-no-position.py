#!/usr/bin/env python3
"""An earlier release drops a Debezium column and adds it again. After the upgrade, a replay shows the former value in it.
Cause: that release recorded no position, and the upgrade only warns. The control gives it after the upgrade."""

from earlier import release
from rig import CONTROL, envelope, main


def case(rig):
    kafka, former = rig.kafka(), envelope("c", 505, 1, "former")
    rig.start_with_release("9929a886")
    with release("9929a886"):
        table = rig.create_for_envelopes()
        kafka.send("orders", former)
        table.publish()
        rig.run("schema", "drop-column", table.name, "status")
        rig.run("schema", "add-column", table.name, "status", "string")
        kafka.send("orders", envelope("c", 1005, 2, "new"))
        table.publish()
        rig.run("cluster", "down", "--dir", rig.dir + "/cluster")
    rig.run("cluster", "up", "--dir", rig.dir + "/cluster")
    rig.run("cluster", "upgrade")
    if CONTROL:
        rig.run("schema", "remap-column", table.name, "status", "log", "after.status", "--since", "1000")
    kafka.send("orders", former)
    table.publish()
    return "the rows", [(1, None), (2, "new")], table.rows("id, status")


main(case)
