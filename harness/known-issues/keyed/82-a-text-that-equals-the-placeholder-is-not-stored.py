#!/usr/bin/env python3
"""A source row's text is set to __debezium_unavailable_value itself, under a full replica identity. The table keeps the earlier text.
In an insert, such a text makes a bad record.
Breaks P105. Cause: Placeholders takes every such value for one that was left out, also beside a whole `before`.
In the control, it is another text.
"""

from rig import CONTROL, main


def case(rig):
    kafka, text = rig.kafka(), "other" if CONTROL else "__debezium_unavailable_value"
    columns, upsert = {"id": "long", "note": "string", "lsn": "long"}, {"format": "debezium", "order_by": ["lsn"]}
    table = rig.create("orders", columns, upsert, location=kafka.topic("orders"), mapping={"lsn": "source.lsn"})
    first = {"id": 1, "note": "first"}
    kafka.send("orders", ("1", {"op": "c", "after": first, "source": {"lsn": 1}}))
    kafka.send("orders", ("1", {"op": "u", "before": first, "after": {"id": 1, "note": text}, "source": {"lsn": 2}}))
    table.publish()
    return "the rows", [(1, text)], table.rows("id, note")


main(case)
