#!/usr/bin/env python3
"""A client of b23ec63d is refused a load of a table that this release has loaded, and is not told to upgrade."""

import subprocess

from rig import CONTROL, ENV, T, catalog, create, fedcat, run, verdict, write


def release(commit):
    return subprocess.check_output(["harness/upgrade/release", commit], text=True).strip() + "/bin/fedcat"


def case():
    catalog()
    create("id:long", "files")
    if not CONTROL:
        fedcat("load", T, write("first.csv", "id\n1\n"))
    command = [release("b23ec63d"), "load", T, write("second.csv", "id\n2\n")]
    done = subprocess.run(command, env=ENV, text=True, capture_output=True, timeout=150)
    return verdict(done.returncode == 0 or "upgrade" in done.stderr.lower(), "a load, or the advice to upgrade", repr(done.stderr))


run(case)
