#!/usr/bin/env python3
"""`bad-records --set-aside` finds a bad record that was published already. The table's health does not count it.
Cause: only a screening publisher raises the count. The control sets the record aside as it is published."""

from rig import CONTROL, T, catalog, create, fedcat, need, run, start, verdict, within
from topic import broker, produce, topic


def case():
    broker()
    catalog()
    create("id:long", topic(**({"bad_records": "set_aside"} if CONTROL else {})), "files")
    produce([{"id": 1}, {"id": "one"}])
    fedcat("publisher", T, "--once")
    fedcat("bad-records", T, "--set-aside")
    need(len(fedcat("bad-records", T).stdout.splitlines()) == 1, "no record was set aside")
    start("workers")
    need(within(90, lambda: "healthy" in fedcat("table", "health", "--json", must=False).stdout), "the pool did not report")
    health = "".join(fedcat("table", "health", "--json").stdout.split())
    return verdict('"bad_records":1' in health, "a count of one bad record", health)


run(case)
