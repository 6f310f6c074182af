#!/usr/bin/env python3
"""A table's order is a header. While it is plain, an earlier release publishes an old tombstone that is repeated after its key's newer
row, and the log is trimmed. Keying the table sets the newer row aside as a bad record.
Breaks P103. Cause: that release noted no order, so the tombstone goes by its arrival. In the control, this release publishes it."""

from contextlib import nullcontext

from earlier import release
from rig import CONTROL, main


def case(rig):
    kafka, columns = rig.kafka(), {"id": "long", "version": "long"}
    table = rig.create("stock", columns, {"order_by": ["version"]}, location=kafka.topic("stock"), mapping={"version": "record_header(v)"})
    tombstone = ("1", None, {"headers": {"v": "2"}})
    kafka.send("stock", ("1", {"id": 1}, {"headers": {"v": "1"}}), tombstone, ("1", {"id": 1}, {"headers": {"v": "3"}}))
    table.publish()
    rig.run("table", "upsert", table.name, "--off")
    kafka.send("stock", tombstone)
    with nullcontext() if CONTROL else release("e5eb667c"):
        table.publish()
    table.move()
    kafka.trim("stock", 4)
    rig.tell("table", "upsert", table.name, "--drop-duplicates", "--order-by", "version")
    return "the rows", [(1, 3)], table.rows("id, version")


main(case)
