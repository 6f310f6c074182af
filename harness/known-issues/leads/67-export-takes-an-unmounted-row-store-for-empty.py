#!/usr/bin/env python3
"""A row store whose rows have all moved takes a confirmed row after the backup. After the restore and its check, the store's volume is
away, as on a
machine that lacks the mount. The export succeeds with 0 rows and no warning. Unlike in recovery/09, this is the store's present location.
Breaks P180.
Cause: KeptData and KeptReader never call Stores.requireMarker, and a lane that shows no rows is not read, so its absence is not noticed.
"""

import json
import os

from rig import CONTROL, WORK, T, backup, catalog, create, fedcat, ingest, move, restore, run, source, verdict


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
    restore()
    if not CONTROL:
        os.rename(source("rows")["location"], WORK + "/volume")
        os.mkdir(source("rows")["location"])
    found = missing("export")
    return verdict(found == 1 or (found is None and not CONTROL), "1 missing row, or a failure", found)


run(case)
