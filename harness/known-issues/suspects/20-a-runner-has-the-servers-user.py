#!/usr/bin/env python3
"""The process that runs a caller's SQL has the server's user and its view of the files. Code that ran in it could read every store's
secret.
Cause: runners get no user or sandbox of their own. The control's server has no file of settings."""

import os
import tempfile

import psutil
from common import CONTROL, Cluster, bug, fine, listening, wait_until

cluster = Cluster("catalog", 2320)
with tempfile.NamedTemporaryFile("w") as settings:
    print('{"postgresql://127.0.0.1/pay": {"password": "made-up"}}', file=settings, flush=True)
    variables = {} if CONTROL else {"FEDCAT_STORES_FILE": settings.name}
    server = cluster.spawn("server", "sql-server", "--listen", "127.0.0.1:2330", env=variables)
    wait_until(lambda: listening(2330), 120, "the SQL server")
    runner = psutil.Process(server.pid).children()[0]
    in_its_view = f"/proc/{runner.pid}/root" + psutil.Process(server.pid).environ().get("FEDCAT_STORES_FILE", "/none")
    exposed = os.path.exists(in_its_view) and os.stat(in_its_view).st_uid == runner.uids().effective
bug("a runner's user owns the file of secrets") if exposed else fine("no runner's user owns a file of secrets")
