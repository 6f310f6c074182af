#!/usr/bin/env python3
"""A backup is restored beside its catalog, which lives but is idle. The copy passes its check, which shuts the living catalog's
workers out of the stores. Cause: the check looks only at the stores, and does not ask the old voters. The control runs no check."""

from rig import TRIGGER, at, backup, create, ingest, load, move, run, up, works


def case():
    create("log", "files")
    ingest([1])
    move()
    backup()
    up("second", "--restore", at("backup"))
    if TRIGGER:
        works("backup", "check")
    up()
    done = load([2], must=False)
    return done.returncode == 0, "the living catalog to take a load", done.said[:200]


run(case)
