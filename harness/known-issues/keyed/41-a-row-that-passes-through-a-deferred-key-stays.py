#!/usr/bin/env python3
"""Under a deferrable key, one transaction moves a row onto a taken key and on to a free one. If a publish and a rewrite fall between,
the taken key keeps the passing row's values, and the delete is listed as a bad record.
Breaks P105. Cause: the key's own row is in no store by then. The control has no rewrite."""

from rig import CONTROL, envelope, main


def case(rig):
    table = rig.create_for_envelopes()
    rig.kafka().send("orders", envelope("c", 5, 1, "a"), envelope("c", 6, 2, "b"), envelope("d", 10, 1, "a"), envelope("c", 10, 2, "a"))
    table.publish()
    table.move()
    if not CONTROL:
        rig.run("folder", table.name, "--rewrite", "--once")
    rig.kafka().send("orders", envelope("d", 11, 2, "a"), envelope("c", 11, 3, "a"))
    table.publish()
    return "the rows", [(2, "b"), (3, "a")], table.rows("id, status")


main(case)
