#!/usr/bin/env python3
"""After the backup a table with relative locations is created, and a row store is attached to it. After the restore both steps are
repeated in the same working directory. The row store gets a new directory, and the export lacks its rows without a word.
The control names a store directory."""

import os

from rig import ENV, TRIGGER, WORK, at, attach, backup, create, export, fedcat, ingest, load, restore, run, source


def define():
    create("files", files={"location": "orders/files"})
    assert attach(source("rows", location="orders/rows"))


def case():
    os.symlink(os.path.abspath("bin"), at("bin"))
    os.chdir(WORK)
    if not TRIGGER:
        ENV["FEDCAT_STORE_DIR"] = at("stores")
    backup()
    define()
    ingest([1, 2], into="rows")
    load([3])
    restore()
    fedcat("backup", "check")
    define()
    got = export()["missing"]
    return got == [1, 2, 3], "the missing rows [1, 2, 3]", got


run(case)
