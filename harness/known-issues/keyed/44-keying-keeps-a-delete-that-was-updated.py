#!/usr/bin/env python3
"""A table without an order is made plain, and shows a delete record as a row. An UPDATE touches that row. Keying the table keeps the key.
Breaks P102. Cause: nothing tells that UPDATE from a DELETE and an INSERT. The control has no UPDATE."""

from rig import CONTROL, main


def case(rig):
    kafka = rig.kafka()
    table = rig.create("stock", {"id": "long", "amount": "int"}, {}, location=kafka.topic("stock"))
    rig.run("table", "upsert", table.name, "--off")
    kafka.send("stock", ("1", {"id": 1, "amount": 5}), ("1", {"id": 1, "fedcat:op": "d"}))
    table.publish()
    if not CONTROL:
        table.sql(f"UPDATE {table.name} SET amount = 0")
    rig.run("table", "upsert", table.name, "--drop-duplicates")
    return "the rows", [], table.rows("id")


main(case)
