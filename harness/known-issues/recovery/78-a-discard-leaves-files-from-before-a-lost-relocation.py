#!/usr/bin/env python3
"""A table is created and its file store relocated, both after the backup. The discard leaves its files at the former location.

The control relocates the store after the restore.
"""

import os

from rig import TRIGGER, T, at, backup, create, export, fedcat, files, load, relocate_files, restore, run


def case():
    backup()
    create("rows", "files")
    load([1, 2])
    lost = files()
    assert lost
    if TRIGGER:
        relocate_files()
    load([3, 4])
    restore()
    create("rows", "files", files={"location": at("new-files" if TRIGGER else "files")})
    if not TRIGGER:
        relocate_files()
    assert export()["missing"] == [1, 2, 3, 4]
    backup("later")
    fedcat("backup", "discard", T, "--yes", "--give-up", 4)
    fedcat("collector", T, "--once")
    fedcat("purge", T, "--wait")
    left = [file for file in lost if os.path.exists(file)]
    return not left, "no data file of the lost table", len(left)


run(case)
