#!/usr/bin/env python3
"""A screening publisher is killed before its commit. The column is widened, and the next publisher makes the record that had not fitted
a row. Once that row is updated or deleted, 'fedcat bad-records' lists it as set aside. Whoever ingests the list, as topics.md says,
doubles the row or brings it back.
Breaks P109 and P51. Cause: KeptBadRecords takes a record of any file for set aside if its origin is dead, whatever killed it.
In the control the publisher is not killed, so it is refused and deletes its file.
"""

import json

from rig import CONTROL, T, catalog, create, fedcat, need, resume_to_its_end, run, sql, start_and_pause_at, verdict, version, within
from topic import broker, produce, topic


def case():
    broker()
    catalog()
    create("id:long n:int", topic(bad_records="set_aside"), "files")
    produce([{"id": 1, "n": 0}, {"id": 2, "n": 1 << 40}])
    before = version()
    publisher = start_and_pause_at("staged", "publisher", T, "--once", "--claim-ttl", "3s")
    need(version() == before, "the publisher was paused too late")
    fedcat("schema", "widen-column", T, "n", "long")
    resume_to_its_end(publisher) if CONTROL else publisher.kill()
    need(
        within(60, lambda: fedcat("publisher", T, "--once", must=False) and sql(f"SELECT count(*) FROM {T}") == [[2]]),
        "the records were not published",
    )
    fedcat("sql", f"UPDATE {T} SET n = 7 WHERE id = 2")
    bad = [json.loads(line)["value"] for line in fedcat("bad-records", T).stdout.splitlines()]
    return verdict(not bad, "no bad record", f"{bad}, beside the rows {sql(f'SELECT * FROM {T} ORDER BY id')}")


run(case)
