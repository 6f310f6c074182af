#!/usr/bin/env python3
"""A row is deleted, and the one file that says so is lost. The table can then be neither read nor salvaged.
Cause: a dead file has no second copy. The control loses no file."""

import os

from rig import TRIGGER, T, create, files, ids, ingest, run, sql, works


def case():
    create("log", "files")
    ingest([1, 2, 3])
    sql(f"DELETE FROM {T} WHERE id = 2")
    dead = sorted(files("*/*.dead"))
    assert dead, "the statement wrote no dead file"
    if TRIGGER:
        os.remove(dead[0])
    works("salvage", T, "--accept-loss")
    shown = ids()
    return shown == [1, 3], "[1, 3], at the latest after a salvage", shown


run(case)
