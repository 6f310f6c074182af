#!/usr/bin/env python3
"""A table with only a row store is created after a backup, and again after the restore. Its confirmed rows are in no export.
In the control it has a file store too. Breaks P179. Cause: only file stores have name plates.
"""

from rig import TRIGGER, backup, create, export, ingest, restore, run


def case():
    kinds = ["rows"] if TRIGGER else ["rows", "files"]
    backup()
    create(*kinds)
    ingest([1, 2], into="rows")
    restore()
    create(*kinds)
    found = export()["missing"]
    return found == [1, 2], "[1, 2] under 'missing'", found


run(case)
