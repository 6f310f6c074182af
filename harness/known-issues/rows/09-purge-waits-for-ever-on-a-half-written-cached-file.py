#!/usr/bin/env python3
"""A cached file is cut short, as a killed renderer leaves one. The rows move to the files, and one is deleted. No other commit comes.
`fedcat purge --wait` says that it waits for the horizon, which passes in two seconds, and does not end.
Breaks changing-rows.md: "waiting" rows go once the horizon has passed.
Cause: Leftovers.searchFiles deletes only the cached files that it can read, and CacheCollector needs a later commit (E25).
"""

import glob
import os

from rig import CONTROL, WORK, T, catalog, create, fedcat, ingest, move, run, sql, start, verdict, within


def case():
    catalog("2s")
    create("id:long", "log", "files")
    ingest({"id": id} for id in range(3))
    fedcat("renderer", T, "--once")
    [cached] = glob.glob(WORK + "/stores/**/cache/files/*.parquet", recursive=True)
    if not CONTROL:
        os.truncate(cached, os.path.getsize(cached) // 2)
    move()
    sql(f"DELETE FROM {T} WHERE id = 2")
    purge = start("purge", T, "--wait")
    ended = within(190, lambda: purge.poll() is not None)  # The cache has a grace of 120 s.
    return verdict(ended, "a purge that ends, under a retention of 2 s", "its end" if ended else "one that still waits after 190 s")


run(case)
