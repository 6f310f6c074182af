#!/usr/bin/env python3
"""An earlier release's backup has a log's key that looks like a format. After a restore, `cluster upgrade` does not list it.
Cause: a restore starts at level 18, where such keys count as known. The control upgrades the catalog itself."""

from earlier import release
from rig import TRIGGER, T, backup, create, down, fedcat, restore, run, up


def case():
    with release("9929a886"):
        up("old")
        create("log", "files")
        fedcat("schema", "remap-column", T, "v", "log", "json_text(note)")
        backup()
        down("old")
    if TRIGGER:
        restore()
    else:
        up("old")
    said = fedcat("cluster", "upgrade", must=False).said
    return "json_text(note)" in said, "the key to be listed", repr(said)


run(case)
