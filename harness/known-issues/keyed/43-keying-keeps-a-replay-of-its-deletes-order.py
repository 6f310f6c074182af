#!/usr/bin/env python3
"""A row and its delete have one order. The row is repeated between `table upsert --off` and on, and stays.
Breaks P103. Cause: it may be new, and keying a table cannot set it aside. In the control, it is repeated afterwards."""

from rig import CONTROL, main


def case(rig):
    kafka, row = rig.kafka(), {"id": 1, "version": 5}
    table = rig.create("stock", {"id": "long", "version": "long"}, {"order_by": ["version"]}, location=kafka.topic("stock"))
    kafka.send("stock", ("1", row), ("1", {**row, "fedcat:op": "d"}))
    table.publish()
    rig.run("table", "upsert", table.name, "--off")
    kafka.send("stock", ("1", row))
    if not CONTROL:
        table.publish()
    rig.run("table", "upsert", table.name, "--drop-duplicates", "--order-by", "version")
    table.publish()
    return "the rows", [], table.rows("id")


main(case)
