#!/usr/bin/env python3
"""One principal sends commits of 3 MB on 16 connections at a time, each new. Another's cuts on that node take many times as long.
Cause: handshakes and parsing have no quota, and are not done in turns. In the control the first principal sends nothing."""

import json
import multiprocessing
import statistics
import time

from common import CONTROL, Cluster, T, bug, definition, fine, log, say

cluster = Cluster("catalog", 2600, secured=True)
cluster.commit(definition(T, "", log()), definition("busy.t", "", log("busy")))
cluster.principal("busy", "alter busy")
cluster.principal("reader", "read shop")
again = definition("busy.t", " ".join(f"c{i}:long" for i in range(100)), log("busy"))
large = dict(author="busy", changes=[again] * (3_000_000 // len(json.dumps(again))))


def send_for(seconds):
    end = time.time() + seconds
    while time.time() < end:
        cluster.call("POST", "/v1/commits", large, who="busy")


def waits_ms(seconds):
    waits, end = [], time.time() + seconds
    while (began := time.time()) < end:
        cluster.get(f"/v1/tables/{T}/cut", who="reader")
        waits.append(1000 * (time.time() - began))
    say(f"{len(waits)} cuts took {statistics.mean(waits):.0f} ms on average, and {max(waits):.0f} at most")
    return waits


quiet = statistics.mean(waits_ms(8))
senders = [multiprocessing.get_context("fork").Process(target=send_for, args=(15,)) for _ in range(0 if CONTROL else 16)]
for sender in senders:
    sender.start()
beside = statistics.mean(waits_ms(15))
for sender in senders:
    sender.join()
(bug if beside > 4 * quiet else fine)(f"the other principal's cuts took {beside / quiet:.1f} times as long")
