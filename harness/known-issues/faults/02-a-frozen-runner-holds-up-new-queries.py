#!/usr/bin/env python3
"""A SQL server has answered a query. Its runner is then frozen while idle, and its spare runner is sound.
A new 'SELECT 1' should get an answer or an error. It waits, for up to --query-timeout, which is ten minutes.
It breaks P134, by which a runner's fault fails only its own query. CONTROL=1 freezes nothing.
Cause: Runners.choose gives each call to the oldest runner, and Runner.isFit asks only whether the process exists.
"""

import subprocess

import psutil
from rig import CONTROL, PORT, listens, main, until


def case(rig):
    rig.catalog()
    server = rig.service("sql", "sql-server", "--listen", f"127.0.0.1:{PORT + 7}")
    until(lambda: listens(PORT + 7), "the SQL server did not start")
    query = ["sql", "--server", f"grpc://127.0.0.1:{PORT + 7}", "SELECT 1"]
    rig.run(*query)
    if not CONTROL:
        min(psutil.Process(server.child.pid).children(), key=psutil.Process.create_time).suspend()
    try:
        done = rig.run(*query, check=False, timeout=90)
        print(done.stderr, server.said())
        return True, f"Expected an answer or an error; got the exit code {done.returncode}."
    except subprocess.TimeoutExpired:
        return False, "Expected an answer or an error for a query sent after a runner froze; got neither in 90 s."


main(case)
