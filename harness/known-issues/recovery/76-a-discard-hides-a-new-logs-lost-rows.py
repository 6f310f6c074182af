#!/usr/bin/env python3
"""A discard gives up the rows of a log that came after the backup. Lost rows of a new log of that name are then not called missing.

The control gives the new log another name.
"""

import os

from rig import TRIGGER, T, at, attach, backup, create, export, fedcat, files, ids, ingest, move, restore, run, source


def case():
    create("rows", "files")
    backup()
    assert attach(source("log"))
    ingest([3, 4])
    move()
    restore()
    fedcat("backup", "check")
    ingest(export()["missing"], "rows")
    fedcat("backup", "discard", T, "--yes", "--give-up", 2)

    name = "log" if TRIGGER else "another"
    assert attach(source("log", name=name, location=at("new-log")))
    ingest([5, 6, 7], name)
    earlier = files()
    move(name)
    assert ids() == [3, 4, 5, 6, 7]
    for file in files() - earlier:
        os.remove(file)
    fedcat("salvage", T, "--accept-loss")
    got = export()
    assert got["ok"]
    return got["missing"] == [5, 6, 7], "the missing rows [5, 6, 7]", got


run(case)
