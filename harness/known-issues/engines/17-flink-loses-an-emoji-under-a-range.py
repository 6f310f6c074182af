#!/usr/bin/env python3
"""Through the front, Flink loses a character above U+FFFF under a filter that compares it with one from U+E000 to U+FFFF.
Cause: Flink compares Java's strings by their UTF-16 units, also with no table at all. The control compares with an ASCII letter."""

from rig import CONTROL, Flink, create, ingest, judge, start_catalog, start_front

start_catalog()
flink = Flink(start_front())
create("t.words", {"id": "long", "s": "string"})
ingest("t.words", [{"id": 1, "s": "a"}, {"id": 2, "s": "\uff22"}, {"id": 3, "s": "\U0001f600"}])
bound = "b" if CONTROL else "\uff21"
plain = flink.plain_copy("front.t.words", "id BIGINT, s STRING")
print("On a plain Iceberg table:", flink(f"SELECT id FROM {plain} WHERE s > '{bound}'"))
judge("the ids above the bound", ["2", "3"], flink(f"SELECT id FROM front.t.words WHERE s > '{bound}'"))
