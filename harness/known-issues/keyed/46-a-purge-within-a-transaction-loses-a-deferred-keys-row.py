#!/usr/bin/env python3
"""Under a deferrable key, one transaction moves a row onto a taken key and on to a free one. If a publish and a purge fall between,
the taken key loses its own row and keeps the passing one. A bad record says so.
Breaks P105. Cause: a purge also rewrites the files of `HeldRows`. In the control, a folder rewrites in its place."""

from rig import CONTROL, envelope, main


def case(rig):
    table = rig.create_for_envelopes()
    rig.kafka().send("orders", envelope("c", 5, 1, "a"), envelope("c", 6, 2, "b"), envelope("d", 10, 1, "a"), envelope("c", 10, 2, "a"))
    table.publish()
    table.move()
    if CONTROL:
        rig.run("folder", table.name, "--rewrite", "--once")
    else:
        rig.tell("purge", table.name)
    rig.kafka().send("orders", envelope("d", 11, 2, "a"), envelope("c", 11, 3, "a"))
    table.publish()
    rig.tell("bad-records", table.name)
    return "the rows", [(2, "b"), (3, "a")], table.rows("id, status")


main(case)
