#!/usr/bin/env python3
"""An ingest succeeds, and the catalog stops. The same input is meant once more, and its ingest starts before the catalog is back.
It is refused. Cause: the catalog's clock has stood still, so the run seems to have begun before the first one ended.
In the control it starts once the catalog is back."""

import subprocess
import time

from rig import CONTROL, ENV, FEDCAT, WORK, fedcat, rows, run, table, write


def case():
    t = table("id:long")
    command = ["ingest", t, write("monday.csv", "id\n1\n"), "--timeout", "120s"]
    fedcat(*command)
    fedcat("cluster", "down", "--dir", WORK / "cluster")
    if CONTROL:
        fedcat("cluster", "up", "--dir", WORK / "cluster")
    with subprocess.Popen([FEDCAT, *command], env=ENV, cwd=WORK):
        if not CONTROL:
            time.sleep(10)
            fedcat("cluster", "up", "--dir", WORK / "cluster")
    return "the rows", [[1], [1]], rows(t)


run(case)
