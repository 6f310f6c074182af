#!/usr/bin/env python3
"""A SQL server has --query-timeout 20s. It falls silent in the middle of a result, as when it is frozen or its machine is lost.
'fedcat sql' should fail, at the latest by that limit (P134). It waits for as long as the server stays silent. CONTROL=1 kills the
server instead.
Cause: Endpoint.of sets no keep-alive or deadline. Failover.watch probes only until the first rows have come, and never the last server.
"""

import os
import signal

from rig import CONTROL, PORT, listens, main, until, within


def case(rig):
    rig.catalog()
    server = rig.service("sql", "sql-server", "--listen", f"127.0.0.1:{PORT + 7}", "--query-timeout", "20s", "--query-threads", 1)
    until(lambda: listens(PORT + 7), "the SQL server did not start")
    query = rig.service(
        "query",
        "sql",
        "--server",
        f"grpc://127.0.0.1:{PORT + 7}",
        "--csv",
        "SELECT range FROM range(1000000000000) WHERE hash(range) % 100 = 0",
    )
    until(lambda: os.path.getsize(query.log) > 10_000, "no rows came", 60)
    server.send(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    if within(120, lambda: query.child.poll() is not None):
        print(query.said().splitlines()[-1])
        return query.child.returncode != 0, f"Expected the query to fail; got the exit code {query.child.returncode}."
    return False, "Expected a query with a limit of 20 s to fail; it still waited 120 s after its server fell silent."


main(case)
