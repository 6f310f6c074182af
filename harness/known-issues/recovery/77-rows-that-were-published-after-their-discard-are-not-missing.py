#!/usr/bin/env python3
"""A log that came after the backup is attached again after the discard. If the table loses its rows, they are not called missing.

The control attaches it before the discard.
"""

import os

from rig import TRIGGER, T, attach, backup, create, export, fedcat, files, ids, ingest, move, restore, run, source


def case():
    create("rows", "files")
    backup()
    assert attach(source("log"))
    ingest([3, 4])
    move()
    restore()
    fedcat("backup", "check")
    if TRIGGER:
        fedcat("backup", "discard", T, "--yes", "--give-up", 2)
    assert attach(source("log"))
    ingest([5])
    if not TRIGGER:
        fedcat("backup", "discard", T, "--yes")

    earlier = files()
    move()
    assert ids() == [3, 4, 5]
    for file in files() - earlier:
        os.remove(file)
    fedcat("salvage", T, "--accept-loss")
    got = export()
    assert got["ok"]
    return got["missing"] == [3, 4, 5], "the missing rows [3, 4, 5]", got


run(case)
