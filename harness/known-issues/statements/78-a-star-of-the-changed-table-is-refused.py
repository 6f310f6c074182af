#!/usr/bin/env python3
"""DuckDB 2.0 runs a DELETE whose subquery names t.* of the changed table. fedcat refuses it, and advises unnest(t), as the control has it.
Cause: in the query that runs for a statement, the star would stand for the row's origin too."""

from rig import CONTROL, main

DELETE = f"DELETE FROM n.t WHERE EXISTS (SELECT {'unnest(t)' if CONTROL else 't.*'} INTERSECT SELECT 1)"


def check(rig):
    rig.create("n.t", id="long")
    done = rig.attempt(DELETE)
    return not done.returncode, f"Expected it to run; got the exit code {done.returncode}."


main(check)
