#!/usr/bin/env python3
"""Below format level 14, a delete arrives between `table upsert --off` and on, and its log is trimmed meanwhile. It becomes its key's
row, with nulls.
Breaks P102. Cause: a table that is made plain there notes no deletes, and keying it applies only the deletes that the log still holds.
In the control, the log is not trimmed.
"""

from rig import CONTROL, main


def case(rig):
    rig.start_with_release("30b91500")
    kafka = rig.kafka()
    table = rig.create("stock", {"id": "long", "amount": "int"}, {}, location=kafka.topic("stock"))
    kafka.send("stock", *[(str(key), {"id": key, "amount": 5}) for key in (1, 2)])
    table.publish()
    rig.run("table", "upsert", table.name, "--off")
    kafka.send("stock", ("2", {"fedcat:op": "d", "id": 2}))
    table.publish()
    table.move()
    if not CONTROL:
        kafka.trim("stock", 3)
    rig.run("table", "upsert", table.name, "--drop-duplicates")
    return "the rows", [(1, 5)], table.rows("id, amount")


main(case)
