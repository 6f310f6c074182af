#!/usr/bin/env python3
"""Somebody else's mover copies each origin, but with another value. The collector then trims the log, which had the right ones.
Cause: CopyCheck compares origins, and no values. The control's mover copies rightly."""

import glob
import os
import subprocess

import jars
from rig import ENV, TRIGGER, T, at, create, go_on, ingest, move, run, sql, works


def case():
    create("log", "files")
    ingest([{"id": 1, "v": "the-right-value"}])
    mover = os.path.dirname(__file__) + "/lib/AlteringMover.java"
    subprocess.run(["java", "-cp", jars.of_fedcat(), mover, T, "wrong" if TRIGGER else "the-right-value"], env=ENV, check=True)
    for later in 2, 3:
        ingest([later])
        move()
    go_on()
    works("collector", T, "--once")
    shown = sql(f"SELECT v FROM {T} WHERE id = 1")
    kept = any(b"the-right-value" in open(path, "rb").read() for path in glob.glob(at("log/**"), recursive=True) if os.path.isfile(path))
    return kept or shown == [("the-right-value",)], "the right value in the table or still in the log", f"{shown}, and in the log: {kept}"


run(case)
