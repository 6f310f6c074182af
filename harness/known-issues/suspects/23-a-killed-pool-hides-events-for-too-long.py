#!/usr/bin/env python3
"""One of two pools is killed while its table gets ten events a second. New events stay hidden for longer than the manual's 10 s.
Cause: the successor waits for two claims, and then joins the log with many requests in turn. The control stops the pool in order."""

import time

from broker import Broker
from common import CONTROL, Cluster, T, bug, definition, files, fine, until, wait_until

kafka, cluster = Broker(2360, "orders"), Cluster("catalog", 2370)
cluster.commit(definition(T, "", kafka.log("orders"), files()))
first = cluster.spawn("first", "workers")
kafka.produce("orders")
wait_until(lambda: cluster.bounds("log")["end"][0] > 0, 120, "the first publish")
cluster.spawn("second", "workers")
time.sleep(10)
first.terminate() if CONTROL else first.kill()
first.wait()
began = time.time()
time.sleep(0.5)
last = cluster.bounds("log")["end"]
until(lambda: cluster.bounds("log")["end"] > last, 120)
hidden = time.time() - began
(fine if hidden <= 10 else bug)(f"new events were hidden for {hidden:.1f} s")
