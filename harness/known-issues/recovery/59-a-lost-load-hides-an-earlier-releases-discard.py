#!/usr/bin/env python3
"""Without a key, the rows that an earlier release's discard gave up are missing again if the next salvage also gives up a loaded file.

Such a discard left no notes, so this removes them. The control has no load.
"""

import glob
import os

from rig import TRIGGER, T, at, create, export, fedcat, files, ingest, load, move, run


def lose(rows):
    ingest(rows)
    move()
    for file in files():
        os.remove(file)
    fedcat("salvage", T, "--accept-loss")


def case():
    create("log", "files", columns="id:long v:string")
    lose([1, 2])
    ingest(export()["missing"])
    fedcat("backup", "discard", T, "--yes", "--give-up", 2)
    for note in glob.glob(at("**/places-discarded-*"), recursive=True):
        os.remove(note)
    if TRIGGER:
        load([8, 9])
    lose([3])
    got = export()["missing"]
    return got == [1, 2, 3], "the missing rows [1, 2, 3]", got


run(case)
