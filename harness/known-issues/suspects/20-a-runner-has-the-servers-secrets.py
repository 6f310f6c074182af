#!/usr/bin/env python3
"""The process that runs a caller's SQL has the server's store secrets in its environment, so only DuckDB confines the query.
Cause: runners inherit the server's user and environment. The control's server has no secret."""

import psutil
from common import CONTROL, Cluster, bug, fine, listening, wait_until

cluster = Cluster("catalog", 2320)
server = cluster.spawn("server", "sql-server", "--listen", "127.0.0.1:2330", env={} if CONTROL else dict(AWS_SECRET_ACCESS_KEY="made-up"))
wait_until(lambda: listening(2330), 120, "the SQL server")
assert cluster.ask("SELECT 1", "--server", "grpc://127.0.0.1:2330") == "1"
runners = psutil.Process(server.pid).children()
assert runners
exposed = any("AWS_SECRET_ACCESS_KEY" in runner.environ() for runner in runners)
bug("a runner has the secret") if exposed else fine("no runner has the secret")
