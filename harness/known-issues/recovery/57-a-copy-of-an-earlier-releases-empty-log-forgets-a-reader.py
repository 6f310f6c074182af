#!/usr/bin/env python3
"""An empty log that only a release below format level 15 has used is copied without its times. After the upgrade a table of another
catalog joins, and the copy is put back. The collector does not notice, and trims records that this table has not read.
Cause: the permit names no time, and nothing in the copy is older than its files. In the control, this release has made the log."""

import shutil
from contextlib import nullcontext

from earlier import release
from rig import TRIGGER, T, at, create, fedcat, go_on, ids, ingest, move, run, up, works


def copy_without_times(directory, to):
    shutil.copytree(directory, to, copy_function=shutil.copy)


def case():
    with release("b23ec63d") if TRIGGER else nullcontext():
        create("log", "files")
        ingest([])
        fedcat("collector", T, "--once")
    copy_without_times(at("log"), at("old-log"))
    up("second")
    create("log")
    fedcat("publisher", T, "--once")
    shutil.rmtree(at("log"))
    copy_without_times(at("old-log"), at("log"))
    up()
    ingest([1])
    move()
    go_on()
    works("collector", T, "--once")
    up("second")
    works("publisher", T, "--once")
    shown = ids()
    return shown == [1], "[1] in the second table", shown


run(case)
