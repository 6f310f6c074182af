#!/usr/bin/env python3
"""A column is added. PyIceberg then takes the earlier row, in which it is null, for one that passes `n != 5`.
Cause: the front lists a file that lacks the column, and PyIceberg judges such a file as a whole. The control has the column at once."""

from rig import CONTROL, create, fedcat, ingest, judge, move, py_table, start_catalog, start_front

start_catalog()
front = start_front()
create("t.calls", {"id": "long", **({"n": "long"} if CONTROL else {})})
ingest("t.calls", [{"id": 1}])
move("t.calls")
if not CONTROL:
    fedcat("schema", "add-column", "t.calls", "n", "long")
ingest("t.calls", [{"id": 2, "n": 7}])
judge("the ids under n != 5", [2], sorted(py_table(front, "t.calls").scan("n != 5").to_arrow()["id"].to_pylist()))
