#!/usr/bin/env python3
"""A file is loaded, the store loses its data file, and a salvage gives the rows up. The operator loads the same file again.
The load exits with 0, says that the file had been loaded before, and adds nothing. A repeated ingest stops and says why (P82).
Breaks P89 and docs/backfill.md: "after any failure or kill, repeat the command".
Cause: TableSalvager.salvage puts the notes of ingests in doubt, but not the LoadHistory.
"""

import os

from rig import TRIGGER, T, create, fedcat, files, ids, load, run


def case():
    create("files")
    load([1, 2, 3])
    if TRIGGER:
        for file in files():
            os.remove(file)
    fedcat("salvage", T, "--accept-loss")
    again = load([1, 2, 3], must=False)
    shown = ids()
    return shown == [1, 2, 3] or again.returncode != 0, "[1, 2, 3], or a load that stops", f"{shown}, after '{again.said}'"


run(case)
