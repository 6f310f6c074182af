#!/usr/bin/env python3
"""A table's order is a header, so its tombstones have one. While it is plain, an old tombstone is repeated after its key's newer row,
and the log is trimmed. Keying the table drops the newer row.
Breaks P103. Cause: a noted delete keeps no order, so without its record it goes by arrival. In the control, the log is not trimmed."""

from confluent_kafka import TopicPartition
from rig import CONTROL, main


def case(rig):
    kafka, columns = rig.kafka(), {"id": "long", "version": "long"}
    table = rig.create("stock", columns, {"order_by": ["version"]}, location=kafka.topic("stock"), mapping={"version": "record_header(v)"})
    tombstone = ("1", None, {"headers": {"v": "2"}})
    kafka.send("stock", ("1", {"id": 1}, {"headers": {"v": "1"}}), tombstone, ("1", {"id": 1}, {"headers": {"v": "3"}}))
    table.publish()
    rig.run("table", "upsert", table.name, "--off")
    kafka.send("stock", tombstone)
    table.publish()
    table.move()
    if not CONTROL:
        for done in kafka.admin.delete_records([TopicPartition("stock", 0, 4)]).values():
            done.result(60)
    rig.run("table", "upsert", table.name, "--drop-duplicates", "--order-by", "version")
    return "the rows", [(1, 3)], table.rows("id, version")


main(case)
