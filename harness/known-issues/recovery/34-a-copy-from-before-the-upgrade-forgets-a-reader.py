#!/usr/bin/env python3
"""A log is copied while only an earlier release has used it. After the upgrade a table of another catalog joins, and the copy is put
back. The collector does not notice, and trims that table's records. In the control, this release has used the log before the copy."""

import os
import subprocess

from rig import TRIGGER, T, at, copy, create, fedcat, go_on, ids, ingest, move, put_back, run, up, works


def release(commit):
    return subprocess.check_output(["harness/upgrade/release", commit], text=True).strip()


def case():
    here = os.getcwd()
    os.chdir(release("b23ec63d") if TRIGGER else here)
    create("log", "files")
    ingest([1])
    os.chdir(here)
    copy(at("log"), at("old-log"))
    fedcat("collector", T, "--once")
    up("second")
    create("log")
    fedcat("publisher", T, "--once")
    assert ids() == [1]
    put_back(at("old-log"), at("log"))
    up()
    move()
    go_on()
    works("collector", T, "--once")
    up("second")
    shown = ids()
    return shown == [1], "[1] in the second table", shown


run(case)
