#!/usr/bin/env python3
"""Without a key, the lost rows that an earlier release's discard gave up are missing again after the next salvage.

Such a discard left no note of their origins, so this removes the notes.
"""

import glob
import os

from rig import TRIGGER, T, at, create, export, fedcat, files, ingest, move, run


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
    if TRIGGER:
        for note in glob.glob(at("**/places-discarded-*"), recursive=True):
            os.remove(note)
    lose([3])
    got = export()["missing"]
    return got == [1, 2, 3], "the missing rows [1, 2, 3]", got


run(case)
