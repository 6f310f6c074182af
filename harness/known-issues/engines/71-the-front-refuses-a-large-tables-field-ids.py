#!/usr/bin/env python3
"""A sound attached table that is too large to copy, and whose field ids differ from the table's own, is refused by the front with 422.
A limit of 0 stands in for a store of 256 MiB. Cause: the front lists the owner's files as they are. The control's ids are alike."""

import os

import pyarrow as pa
from rig import CONTROL, attempt, create, fedcat, judge, plain_table, py_table, sql, start_catalog, start_front

os.environ["FEDCAT_JAVA_OPTS"] += " -Dfedcat.front.copied-mib=0"
start_catalog()
front = start_front()
create("t.calls", {"id": "long", "port": "string"})
owner = plain_table("calls", pa.table({"id": [1], "port": ["Busan"]} if CONTROL else {"port": ["Busan"], "id": [1]}))
fedcat("table", "attach-iceberg", "t.calls", owner.metadata_location)
assert sql("FROM t.calls") == [["1", "Busan"]]
judge("the rows through the front", [{"id": 1, "port": "Busan"}], attempt(lambda: py_table(front, "t.calls").scan().to_arrow().to_pylist()))
