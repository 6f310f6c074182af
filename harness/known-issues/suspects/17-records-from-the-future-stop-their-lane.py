#!/usr/bin/env python3
"""A Kafka producer's timestamps are two minutes ahead. The policy moves every record within a second.

docs/real-stores.md says that such a record counts as old, so that it cannot stop its lane. That holds only for the first minute.
Control: with CONTROL=1 the timestamps are right.
"""

import time

from broker import Broker
from common import CONTROL, Cluster, T, bug, definition, files, fine, until, wait_until

kafka, cluster = Broker(22120, "orders"), Cluster("catalog", 22130)
cluster.commit(definition(T, "", kafka.log("orders", move=dict(to="files", leave="0s", every="1s")), files()))
cluster.spawn("pool", "workers")
kafka.produce("orders", 0 if CONTROL else 120)
wait_until(lambda: cluster.bounds("log")["start"][0] > 0, 60, "the first hand-off")
time.sleep(65)
before = cluster.bounds("log")
if until(lambda: cluster.bounds("log")["start"][0] > before["end"][0], 50):
    fine("the lane goes on moving")
after, status = cluster.bounds("log"), cluster.get("/v1/health")["tables"][0]["status"]
assert after["end"][0] > before["end"][0] + 50
bug(
    (
        f"in 50 s the lane's end went from {before['end'][0]} to {after['end'][0]}, and "
        f"its start from {before['start'][0]} to {after['start'][0]}. The table is {status}"
    )
)
