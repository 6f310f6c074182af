#!/usr/bin/env python3
"""With the real Debezium and Kafka Connect's default for replace.null.with.default, a NULL in a snapshot's row reads as its column's
default. The control has the guide's setting. Cause: the converter writes the default, and only a streamed change shows that it does."""

from debezium import Debezium
from rig import CONTROL, main


def case(rig):
    source = Debezium(rig)
    source.sql("CREATE TABLE orders (id bigint PRIMARY KEY, status text DEFAULT 'new'); INSERT INTO orders VALUES (1, NULL)")
    table = source.follow("orders", {"id": "long", "status": "string"})
    source.start("" if CONTROL else "value.converter.replace.null.with.default=true")
    table.publish()
    return "PostgreSQL's rows", source.sql("SELECT * FROM orders"), table.rows("id, status")


main(case)
