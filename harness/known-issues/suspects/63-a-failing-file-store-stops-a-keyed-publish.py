#!/usr/bin/env python3
"""The promises say that a file store that fails or hangs stops no publish. It does stop a keyed table's, while a plain table on the same
log goes on. Cause: a keyed publish reads the keys from that store, and writes its dead file there. The control's store is sound."""

import os

from common import CONTROL, WORK, Cluster, bug, definition, files, fine, log

KEYED, PLAIN = "shop.keyed", "shop.plain"
cluster = Cluster("catalog", 2440)
for table in KEYED, PLAIN:
    cluster.commit(definition(table, "n:int", log(), files()))
cluster.must("table", "upsert", KEYED)
cluster.ingest([dict(id=1, n=1), dict(id=1, n=2)], table=KEYED)
if not CONTROL:
    os.rename(WORK + "/files", WORK + "/away")
    open(WORK + "/files", "w").close()
cluster.ingest([dict(id=1, n=3)], table=PLAIN)
cluster.show("publisher", KEYED, "--once")
ends = [cluster.get("/v1/cut?table=" + table)["tables"][0]["sources"][0]["bounds"]["end"][0] for table in (KEYED, PLAIN)]
(bug if ends[0] < ends[1] else fine)("the keyed table has published %d records, and the plain one %d" % tuple(ends))
