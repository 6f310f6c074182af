#!/usr/bin/env python3
"""Two days' files have equal bytes, and each is loaded by its name. The second is skipped, and the command says so.
Cause: nothing tells it from the first under a new name. In the control they differ."""

from rig import CONTROL, fedcat, refused, rows, run, table, write


def case():
    t = table("cranes:long")
    fedcat("load", t, write("monday.csv", "cranes\n4\n"))
    stopped = refused("load", t, write("tuesday.csv", f"cranes\n{5 if CONTROL else 4}\n"))
    return "the count of rows", 1 if stopped else 2, len(rows(t))


run(case)
