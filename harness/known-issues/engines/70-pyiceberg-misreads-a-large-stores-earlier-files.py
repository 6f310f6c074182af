#!/usr/bin/env python3
"""A column is added to a table that is too large for the front to copy. PyIceberg then lets an earlier row's null pass `n != 5`.
A limit of 0 stands in for a store of 256 MiB. Widened columns and added inner fields mislead PyIceberg and Polars there too.
Cause: the front lists a file that lacks the column, and PyIceberg judges such a file as a whole. The control has the column at once."""

import os

from rig import CONTROL, create, fedcat, ingest, judge, move, py_table, start_catalog, start_front

os.environ["FEDCAT_JAVA_OPTS"] += " -Dfedcat.front.copied-mib=0"
start_catalog()
front = start_front()
create("t.calls", {"id": "long", **({"n": "long"} if CONTROL else {})})
ingest("t.calls", [{"id": 1}])
move("t.calls")
if not CONTROL:
    fedcat("schema", "add-column", "t.calls", "n", "long")
ingest("t.calls", [{"id": 2, "n": 7}])
judge("the ids under n != 5", [2], sorted(py_table(front, "t.calls").scan("n != 5").to_arrow()["id"].to_pylist()))
