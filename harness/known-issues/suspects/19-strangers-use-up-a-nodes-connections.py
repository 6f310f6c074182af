#!/usr/bin/env python3
"""Connections that show no credential fill a secured node's limit. A principal with a key is then shut out.
Cause: the node closes the new connection, and not one of the strangers'. The control opens fewer."""

import contextlib
import socket
import time

from common import CONTROL, Cluster, bug, fine

cluster = Cluster("catalog", 2310, secured=True, security=dict(connections=20))
cluster.principal("ana", "read shop")
strangers = []
for _ in range(5 if CONTROL else 25):
    with contextlib.suppress(OSError):
        strangers.append(cluster.tls.wrap_socket(socket.create_connection(("127.0.0.1", cluster.port)), server_hostname="127.0.0.1"))
time.sleep(1)
status, answer = cluster.call("GET", "/v1/clock", who="ana")
fine("the principal was served") if status == 200 else bug(f"the principal got {answer}")
