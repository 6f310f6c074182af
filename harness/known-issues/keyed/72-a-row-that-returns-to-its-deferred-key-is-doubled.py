#!/usr/bin/env python3
"""Under a deferrable key, one transaction moves row a onto b's key. Then b leaves, returns and leaves again. One publish has it all.
The table loses a and shows b twice, and no bad record says so.
Breaks P105. Cause: b still counts as displaced from that key, so `DoubledKeys` takes the key's two rows for equal ones.
In the control, b goes by a free key instead of returning."""

from rig import CONTROL, envelope, main


def case(rig):
    table, by = rig.create_for_envelopes(), 5 if CONTROL else 2
    rig.kafka().send("orders", envelope("c", 5, 1, "a"), envelope("c", 6, 2, "b"))
    table.publish()
    for lsn, (row, old, new) in enumerate([("a", 1, 2), ("b", 2, 4), ("b", 4, by), ("b", by, 1)], 11):
        rig.kafka().send("orders", envelope("d", lsn, old, row), envelope("c", lsn, new, row))
    table.publish()
    rig.tell("bad-records", table.name)
    return "the rows", [(1, "b"), (2, "a")], table.rows("id, status")


main(case)
