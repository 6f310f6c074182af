#!/usr/bin/env python3
"""One read of a keyed table's dead file hangs in a pool, as on a connection that is lost without a reset. A FIFO stands in for that.
The file is put back at once, so every later read would succeed. The pool replaces the worker after 90 s, but new records never show.
Breaks P51 and workers/README.md: workers outlast a store's outage, and one that has waited 90 s is replaced.
Cause: DeadRows.remembered makes every later reader wait for the first, and the new workers share the table's Stores.
"""

import glob
import os
import time

from rig import CONTROL, WORK, T, answer, catalog, create, fedcat, run, start, verdict, within
from topic import broker, produce, topic


def writer_of(fifo):
    try:
        return os.open(fifo, os.O_WRONLY | os.O_NONBLOCK)
    except OSError:
        return None


def case():
    broker()
    catalog()
    create("id:long", topic(), "files", upsert={})
    produce([{"id": 1}, {"id": 1}])
    fedcat("publisher", T, "--once")
    produce([{"id": 2}])
    [dead] = glob.glob(WORK + "/stores/**/*.dead", recursive=True)
    if not CONTROL:
        os.rename(dead, WORK + "/dead")
        os.mkfifo(dead)
    start("workers")
    if not CONTROL:
        within(30, lambda: writer_of(dead))
        os.rename(WORK + "/dead", dead)
    shown = within(125, lambda: time.sleep(10) or answer(f"FROM {T} ORDER BY id") == [[1], [2]])
    return verdict(shown, "the new record within 125 s of the file's return", "it" if shown else "none")


run(case)
