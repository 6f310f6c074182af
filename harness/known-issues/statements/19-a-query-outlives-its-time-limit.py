#!/usr/bin/env python3
"""A query that DuckDB cannot interrupt goes on for 2 s after its time limit. The control's query can be interrupted.
Cause: the server asks it to stop only at the limit, and kills its runner 2 s later."""

import time

import psutil
from rig import CONTROL, main

ENDLESS = "count(*) FROM range(100000000000000) WHERE hash(range) = 1"
UNINTERRUPTED = "levenshtein(repeat('a', 3000000), repeat('b', 3000000))"


def check(rig):
    server = rig.serve("--query-timeout", "5s")
    assert rig.attempt("SELECT " + (ENDLESS if CONTROL else UNINTERRUPTED)).returncode
    failed, ends = time.time(), [0]
    psutil.wait_procs(psutil.Process(server.pid).children(), 5, lambda runner: ends.append(time.time() - failed))
    return max(ends) < 0.5, f"Expected the query to end at its limit; got {max(ends):.1f} s more."


main(check)
