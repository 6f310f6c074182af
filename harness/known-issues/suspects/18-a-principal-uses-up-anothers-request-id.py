#!/usr/bin/env python3
"""One principal sends a request under an id that another is about to use. The other's request is turned away.
Cause: ids are shared by all principals. The control's ids differ."""

from common import CONTROL, Cluster, bug, definition, fine, log

cluster = Cluster("catalog", 2300, secured=True)
clock = cluster.get("/v1/clock")["clock_ms"]
for who in "evil", "shop":
    cluster.principal(who, "alter " + who)
    commit = dict(author=who, changes=[definition(who + ".t", "", log(who))])
    status, answer = cluster.patiently(
        "POST", "/v1/commits", commit, {"Idempotency-Key": f"{clock}-nightly{who if CONTROL else ''}"}, who=who
    )
    assert status == 200 or who == "shop", answer
fine("both requests were saved") if status == 200 else bug(f"the second principal got {status}: {answer}")
