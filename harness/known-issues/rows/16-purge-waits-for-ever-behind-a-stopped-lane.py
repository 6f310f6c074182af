#!/usr/bin/env python3
"""A topic has a record that does not fit, so its lane has stopped. A later row of that lane is deleted. A pool runs.
`fedcat purge --wait` says that a pool will move the row, and never ends. No pool can until an operator acts.
Breaks changing-rows.md: rows that stay until you act are "stuck", which ends the command.
Cause: Leftovers.noteShown asks only whether the source has a move policy.
"""

from rig import CONTROL, T, catalog, create, fedcat, run, sql, start, verdict, within
from topic import broker, produce, topic


def case():
    broker()
    catalog("2s")
    create("id:long n:long", topic(move={"to": "files", "leave": "0s", "every": "1s"}), "files")
    produce([{"id": 1, "n": 1 if CONTROL else "one"}, {"id": 2, "n": 2}])
    fedcat("publisher", T, "--once")
    start("workers")
    sql(f"DELETE FROM {T} WHERE id = 2")
    purge = start("purge", T, "--wait")
    ended = within(60, lambda: purge.poll() is not None)
    return verdict(ended, "a purge that ends or says that it is stuck", "its end" if ended else "one that still waits after 60 s")


run(case)
