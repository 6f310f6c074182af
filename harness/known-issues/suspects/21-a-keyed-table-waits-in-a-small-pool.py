#!/usr/bin/env python3
"""A pool has no room for a keyed table's keys. It keeps the table, whose new records wait, though a second pool has room.
Cause: pools share tables without regard to their keys. The control stops the small pool."""

import random

from common import CONTROL, SMALL, Cluster, T, bug, definition, files, fine, log, log_of, stop, until

KEYS, ORDER = 1_500_000, ["a", "b", "c"]
cluster = Cluster("catalog", 2340)
cluster.commit({**definition(T, "a:long b:long c:long", log(), files()), "upsert": {"order_by": ORDER}})
cluster.ingest((dict(id=key, **{name: random.getrandbits(63) for name in ORDER}) for key in range(KEYS)), timeout=400)
cluster.must("publisher", T, "--once", timeout=400)
cluster.ingest([dict(id=-1)])
small = cluster.spawn("small", "workers", env=dict(FEDCAT_JAVA_OPTS=SMALL + " -Xmx72m"))
assert until(lambda: "keys to fit" in log_of("small") or small.poll(), 100) and not small.poll(), cluster.bounds("log")
if CONTROL:
    stop(small)
cluster.spawn("large", "workers")
if until(lambda: cluster.bounds("log")["end"] == [KEYS + 1], 50):
    fine("the pool with room published the record")
bug("the record still waits after 50 s")
