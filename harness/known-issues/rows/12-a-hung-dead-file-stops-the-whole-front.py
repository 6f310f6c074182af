#!/usr/bin/env python3
"""The read of one table's dead file hangs, as on a stalled disk. A FIFO stands in for that. Engines keep asking the front for that table,
and give up after half a second each. The front must go on serving a second table, whose stores are sound.
Breaks P68 in the front, and the user's rule that a fault costs only time: it refuses every table, also when all those callers have gone.
Cause: DeadRows.remembered and ExportQueue wait without a deadline, and each abandoned request keeps its RequestMemory.
"""

import glob
import os
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, PORT, WORK, T, catalog, create, load, need, run, sql, start, verdict, within


def case():
    catalog()
    create("id:long " + " ".join(f"c{i}:long" for i in range(100)), "files")
    create("id:long", "files", table="shop.other")
    sql(f"INSERT INTO {T} (id) VALUES (1), (2)")
    sql(f"DELETE FROM {T} WHERE id = 1")
    if not CONTROL:
        for dead in glob.glob(WORK + "/stores/**/*.dead", recursive=True):
            os.remove(dead)
            os.mkfifo(dead)
    front = start("iceberg-rest", "--port", PORT + 3)
    need(within(60, lambda: load("shop.other") == 200), "the front did not serve: " + front.output())
    with ThreadPoolExecutor(32) as engines:
        list(engines.map(lambda _: load(T, 0.5), range(1000)))
    served = within(30, lambda: load("shop.other", 10) == 200)
    return verdict(served, "200 for the sound table within 30 s of the last request for the other", load("shop.other", 10))


run(case)
