#!/usr/bin/env python3
"""A file store is relocated as stores.md says, so its data file stays where it is, and is still the table's.
A row of it is deleted. `fedcat purge --wait` succeeds before the horizon has passed, and the file still holds the row.
P98 excuses it, since every purge names "former locations". But this is no copy: only the collector may free it.
Cause: everyFileOfRows lists only the present location, so Leftovers.searchFiles finds nothing to wait for.
"""

import shutil

from rig import CONTROL, WORK, T, catalog, create, fedcat, run, source, sql, verdict
from traces import holders


def case():
    catalog("20s")
    create("id:long name:string", "files")
    sql(f"INSERT INTO {T} VALUES (1, 'a'), (2, 'm-private'), (3, 'z')")
    if not CONTROL:
        shutil.copytree(source("files")["location"], WORK + "/stores/new", ignore=shutil.ignore_patterns("data", "cache"))
        fedcat("table", "relocate", T, "files", WORK + "/stores/new")
    sql(f"DELETE FROM {T} WHERE id = 2")
    fedcat("purge", T, "--wait")
    left = holders("m-private", WORK + "/stores")
    return verdict(not left, "no file with the erased name", left)


run(case)
