#!/usr/bin/env python3
"""A keyed table has no order. A bad record stops a lane, and a key's later record arrives in another, as after added partitions or an
ingest.
Once the lane goes on, the key's older record replaces the later one.
Breaks P102. Cause: timestamps decide only within a round, and the other lanes do not wait for a stopped one.
In the control, no record is bad.
"""

from rig import CONTROL, main


def case(rig):
    kafka = rig.kafka()
    table = rig.create("stock", {"id": "long", "status": "string"}, {}, location=kafka.topic("stock", 2), lanes=2)
    kafka.send("stock", ("1", {"id": 1 if CONTROL else "one"}, {"partition": 1}), ("1", {"id": 1, "status": "old"}, {"partition": 1}))
    kafka.send("stock", ("1", {"id": 1, "status": "new"}, {"partition": 0}))
    table.publish()
    rig.run("bad-records", table.name, "--set-aside")
    table.publish()
    return "the rows", [(1, "new")], table.rows("id, status")


main(case)
