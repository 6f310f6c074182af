#!/usr/bin/env python3
"""One namespace commits busily. A job that reads only a quiet table of another is refused a long pin.
Cause: a pin keeps the history of every table. The control's catalog is quiet."""

import time

from common import CONTROL, Cluster, T, bug, definition, fine, log

cluster = Cluster("catalog", 2350, max_pinned_history_mib=16)
cluster.commit(definition(T, "", log()))
columns = " ".join(f"column_{n}:string" for n in range(300))
deadline = time.time() + 40
while time.time() < deadline:
    time.sleep(0.1)
    if not CONTROL:
        created = cluster.commit(definition("busy.t", columns, log("busy")))
        cluster.commit(dict(type="drop_table", table="busy.t", schema_id=created))
status, answer = cluster.attempt("/v1/pins", dict(name="report", holder="test", ttl_ms=86_400_000))
assert status == 200 or "over_budget" in str(answer), answer
fine("the pin was granted") if status == 200 else bug(f"the pin was refused: {answer}")
