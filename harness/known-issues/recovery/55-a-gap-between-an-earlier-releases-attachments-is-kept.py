#!/usr/bin/env python3
"""An earlier release attaches a log beyond its first records, and later once more. The table has a deleted row. The collector then keeps
those first records, which were never the table's, as if a mover had left them out, until a discard.
Cause: the catalog has only a sum of the first positions and of those that hand-offs skipped. In the control, this release attaches."""

import os
import subprocess

from rig import TRIGGER, T, attach, create, down, fedcat, go_on, ids, ingest, move, run, source, up


def release(commit):
    return subprocess.check_output(["harness/upgrade/release", commit], text=True).strip()


def case():
    here, other = os.getcwd(), "shop.other"
    os.chdir(release("b23ec63d") if TRIGGER else here)
    up("second")
    create("log", table=other)
    ingest([1, 2], table=other)
    create("log", "files", log={"start": [2]})
    ingest([3, 4])
    fedcat("sql", f"DELETE FROM {T} WHERE id = 3")
    move()
    fedcat("table", "detach", T, "log")
    ingest([5], table=other)
    assert attach(source("log", name="again", start=[5]))
    down("second")
    os.chdir(here)
    up("second")
    fedcat("cluster", "upgrade")
    assert ids() == [4]
    go_on()
    fedcat("collector", T, "--once", must=False)
    kept = fedcat("backup", "discard", T, "--json", must=False).said
    return "not trimmed" not in kept, "no kept records", kept[:300]


run(case)
