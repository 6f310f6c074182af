#!/usr/bin/env python3
"""With security, n3 replaces n2 while n0 is down. Then n1 dies, and n0 starts with its old file. The majority of n0 and n3 serves nothing.
Cause: a certificate does not show that its owner is a voter. The control adds n3 to the peers of the running n0."""

from common import CONTROL, FEDCAT, Cluster, bug, fine, listening, spawn, stop, until, wait_until

NEWCOMER = "n3@127.0.0.1:2313:2318"
cluster = Cluster("catalog", 2310, voters=3, secured=True, others=[NEWCOMER])
spawn([FEDCAT, "server", "--config", cluster.configure(NEWCOMER, cluster.members)], "n3")
stop(cluster.nodes[0])
wait_until(lambda: listening(2313) and cluster.call("GET", "/v1/voters", node=1)[0] == 200, 90, "a leader")
cluster.must("voter", "replace", "n2", NEWCOMER)
wait_until(lambda: cluster.call("GET", "/readyz", node=3)[0] == 200, 90, "the newcomer")
stop(cluster.nodes[1])
stop(cluster.nodes[2])
spawn([FEDCAT, "server", "--config", cluster.configure(cluster.members[0], cluster.members)], "n0")
wait_until(lambda: listening(2310), 90, "the restart")
if CONTROL:
    cluster.configure(cluster.members[0], [*cluster.members[:2], NEWCOMER])
serves = until(lambda: cluster.call("GET", "/readyz")[0] == 200, 20)
fine("the majority serves") if serves else bug("the majority served nothing in 20 s")
