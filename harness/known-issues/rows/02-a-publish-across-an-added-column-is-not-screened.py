#!/usr/bin/env python3
"""A log sets bad records aside. A publisher has screened a record with a stray text under 'extra', and is paused before its commit.
The long column 'extra' is added. The commit is then saved, beyond the column's mark, so the table shows a record that does not fit.
Breaks P109 (promise 13.6): queries fail and the lane stops. With the add before or after the publish, both go on.
Cause: Publishes.apply ignores the schema id of a log's publish, also if the log is screened.
"""

from rig import CONTROL, T, answer, catalog, create, fedcat, resume_to_its_end, run, start_and_pause_at, verdict
from topic import broker, produce, topic


def case():
    broker()
    catalog()
    create("id:long", topic(bad_records="set_aside"), "files")
    produce([{"id": 1}, {"id": 2, "extra": "stray"}])
    publisher = start_and_pause_at("staged", "publisher", T, "--once", "--claim-ttl", "60s")
    if CONTROL:
        resume_to_its_end(publisher)
    fedcat("schema", "add-column", T, "extra", "long")
    if not CONTROL:
        resume_to_its_end(publisher)
    fedcat("publisher", T, "--once")
    rows = answer(f"FROM {T} ORDER BY id")
    return verdict(isinstance(rows, list), "rows", rows)


run(case)
