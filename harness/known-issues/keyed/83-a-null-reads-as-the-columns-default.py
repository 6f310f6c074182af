#!/usr/bin/env python3
"""With the real Debezium and Kafka Connect's default for replace.null.with.default, a NULL in a column that has a DEFAULT reads as
that default. The control has the guide's setting. Cause: the JSON converter writes the default in place of the null."""

from debezium import Debezium
from rig import CONTROL, main


def case(rig):
    source = Debezium(rig)
    source.sql("CREATE TABLE orders (id bigint PRIMARY KEY, status text DEFAULT 'new', discount int DEFAULT 10)")
    source.topic("orders")
    source.start("" if CONTROL else "value.converter.replace.null.with.default=true")
    source.sql("INSERT INTO orders VALUES (1, 'paid', 5), (2, NULL, NULL); UPDATE orders SET discount = NULL WHERE id = 1")
    source.catch_up()
    table = rig.define("orders", source.proposal("orders"))
    table.publish()
    return "PostgreSQL's rows", source.sql("SELECT * FROM orders ORDER BY id"), table.rows("id, status, discount")


main(case)
