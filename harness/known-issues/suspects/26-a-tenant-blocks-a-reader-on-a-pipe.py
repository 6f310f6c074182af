#!/usr/bin/env python3
"""A tenant who may write in its own directory keeps swapping a row store's journal for a pipe. A process that is confined to a
list of locations then waits on it for ever. Cause: SQLite opens the path after fedcat has checked it. The control swaps in a plain file."""

import ctypes
import glob
import os

from common import CONTROL, WORK, Cluster, T, bug, definition, fine, rows

RENAME_EXCHANGE, AT_FDCWD = 2, -100
cluster, confined = Cluster("catalog", 2380), dict(FEDCAT_LOCATIONS=WORK + "/{namespace}")
cluster.commit(definition(T, "", rows("shop/rows")))
cluster.ingest([dict(id=1)], "rows", env=confined)
(database,) = glob.glob(WORK + "/shop/rows/*/lane-0/*.db")
journal, other = database + "-journal", WORK + "/shop/other"
open(journal, "w").close()
open(other, "w").close() if CONTROL else os.mkfifo(other)
exchange = ctypes.CDLL(None).renameat2


def waits_on_a_pipe(process):
    try:
        return any(open(path).read() in ("wait_for_partner", "fifo_open") for path in glob.glob(f"/proc/{process.pid}/task/*/wchan"))
    except OSError:
        return False


for attempt in range(25):
    reader = cluster.spawn("reader", "verify", T, env=confined)
    while reader.poll() is None:
        for _ in range(1001):
            exchange(AT_FDCWD, journal.encode(), AT_FDCWD, other.encode(), RENAME_EXCHANGE)
        if waits_on_a_pipe(reader):
            bug(f"a thread waits on the pipe, in run {attempt + 1}")
fine("no thread waited on a pipe in 25 runs")
