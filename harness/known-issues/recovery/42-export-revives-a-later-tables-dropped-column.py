#!/usr/bin/env python3
"""A table is created after the backup. A column is dropped, and one of the same name is added, which is null in every row. After the
restore the table is created again. The export's 'missing' has the dropped values under the new column.

Promise: docs/recovery.md, 'missing' has "the newest version of each row". It is recovery/64, for a later table.
Cause: ExportColumns knows a namesake only if the store has a mapping, and a lost table's has none.
"""

from rig import TRIGGER, T, backup, create, export, fedcat, load, restore, run, sql


def case():
    backup()
    create("log", "files")
    load([1, 2])
    if TRIGGER:
        fedcat("schema", "drop-column", T, "v")
        fedcat("schema", "add-column", T, "v", "string")
    load([3])
    fedcat("collector", T, "--once", must=False)
    before = sql(f"SELECT id, v FROM {T} ORDER BY id")
    restore()
    create("log", "files")
    missing = export("id", "v")["missing"]
    return missing == before, before, missing


run(case)
