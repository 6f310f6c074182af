#!/usr/bin/env python3
"""A table holds only whole seconds. Through the front, Flink answers `WHERE opens = TIME '01:02:03.5'` with the row of 01:02:03.
Cause: Flink takes the column for a TIME(0) and cuts the constant, which the front never sees. The control asks for 01:02:04.
"""

from rig import CONTROL, Flink, create, ingest, judge, start_catalog, start_front

start_catalog()
flink = Flink(start_front())
wanted = "01:02:04" if CONTROL else "01:02:03.5"
create("t.calls", {"id": "long", "opens": "time"})
ingest("t.calls", [{"id": 2, "opens": "01:02:03"}])
plain = flink.plain_copy("front.t.calls", "id BIGINT, opens TIME")
print("On a plain Iceberg table:", flink(f"SELECT id FROM {plain} WHERE opens = TIME '{wanted}'"))
judge("Flink's ids", [], flink(f"SELECT id FROM front.t.calls WHERE opens = TIME '{wanted}'"))
