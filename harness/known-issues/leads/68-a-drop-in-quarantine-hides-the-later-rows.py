#!/usr/bin/env python3
"""A restored table is dropped while it is in quarantine. The export had its later row before the drop, and succeeds with 0 rows after
it. The row stays
on disk, but no command finds it.
Breaks P179 and P180.
Cause: A drop in quarantine records no departure, so KeptData has no place to read, and 'backup export' does not say that it looked nowhere.
"""

import json

from rig import CONTROL, WORK, T, backup, catalog, catalog_down, create, fedcat, ingest, move, need, run, verdict


def missing(name):
    """The count of an export's missing rows, or None if it fails."""
    done = fedcat("backup", "export", T, f"{WORK}/{name}", "--json", must=False)
    return None if done.returncode else json.loads(done.stdout)["missing"]


def case():
    catalog()
    create("id:long", "rows", "files")
    ingest([{"id": 1}], into="rows")
    move("rows")
    backup()
    ingest([{"id": 2}], into="rows")
    catalog_down()
    catalog("10m", "--restore", WORK + "/backup", name="restored")
    if CONTROL:
        fedcat("backup", "check")
    need(missing("before") == 1, "the first export lacks the row")
    fedcat("table", "drop", T, must=False)
    found = missing("after")
    return verdict(found != 0, "missing rows, or a failure", found)


run(case)
