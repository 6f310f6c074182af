#!/usr/bin/env python3
"""A mover from the log to the row store is killed before its commit arrives. The rows then move from the log to the files,
as changing-rows.md advises before a purge. One is deleted, and `fedcat purge --wait` succeeds.
A plain SELECT on the row store's database still gives the whole row. It is not in a free page.
Breaks P98 (promise 13.4). Cause: no collector frees staged rows, and Leftovers.searchRows stops at the lane's published end.
"""

import glob
import sqlite3
import time

from rig import CONTROL, WORK, T, catalog, create, fedcat, ingest, move, run, sql, start_and_pause_at, verdict


def selects(text):
    for path in glob.glob(f"{WORK}/stores/{T}/rows/**/*.db", recursive=True):
        database = sqlite3.connect(f"file:{path}?mode=ro", uri=True)
        for (table,) in database.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall():
            yield from (table for row in database.execute(f'SELECT * FROM "{table}"') if text in str(row))


def case():
    catalog("2s")
    create("id:long name:string", "log", "rows", "files")
    ingest([{"id": 1, "name": "a"}, {"id": 2, "name": "m-private"}, {"id": 3, "name": "x"}])
    if not CONTROL:
        start_and_pause_at("copied", "mover", T, "--from", "log", "--to", "rows", "--leave", "0s", "--once", "--claim-ttl", "3s").kill()
        time.sleep(4)
    move()
    sql(f"DELETE FROM {T} WHERE id = 2")
    fedcat("purge", T, "--wait")
    left = list(selects("m-private"))
    return verdict(not left, "no erased row in the row store", f"it in the tables {left}" if left else "none")


run(case)
