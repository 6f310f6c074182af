#!/usr/bin/env python3
"""A tenant who may only READ another tenant's table (for a moment) stops the trimming of its log for good. It copies the log's identity from
the cut into a table of its own, and publishes one position there. The victim runs its own workers, which may not read that table.
CONTROL=1 runs its collector with the operator's key instead."""

import glob
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("harness/known-issues/security/lib"))
from up import *


def test(w):
    # The cluster's own pool may not open this place, so it leaves the table alone.
    w.place = lambda table: f"{w.top}/own/{table.replace('.', '/')}"
    w.env["FEDCAT_LOCATIONS"] = w.top + "/own/{namespace}"
    w.victim("finance.pay")
    grant = dict(to="mallory", privilege="read", scope="finance.pay")
    assert w.call("POST", "/v1/access", dict(add_grants=[grant]))[0] == 200

    def identity():
        source = w.call("GET", "/v1/cut?table=finance.pay", who="mallory")[1]["tables"][0]["sources"][0]
        return json.dumps(source).partition('"identity": "')[2].partition('"')[0]

    known = until(identity, 30)
    assert known
    assert w.call("POST", "/v1/access", dict(remove_grants=[grant]))[0] == 200
    r = w.commit("mallory", w.definition("evil.t", sources=[dict(name="log", kind="log", lanes=1, location="/nowhere", identity=known)]))
    assert r[0] == 200, r
    token = w.call("POST", "/v1/claims", dict(table="evil.t", source="log", kind="write", holder="m", ttl_ms=60000, force=True), "mallory")[
        1
    ]["receipt"]["claim"]["token"]
    r = w.commit(
        "mallory",
        dict(
            type="publish",
            table="evil.t",
            source="log",
            token=token,
            identity=known,
            ranges=[{"lane": 0, "from": 0, "to": 1, "revision": 1}],
        ),
    )
    assert r[0] == 200, r

    def holding(text):
        return [
            p for p in glob.glob(w.place("finance.pay") + "/log/**", recursive=True) if os.path.isfile(p) and text in open(p, "rb").read()
        ]

    for n, note in enumerate(("OLDROWS", "later", "latest")):
        assert w.fedcat("ingest", "finance.pay", who="fin", stdin=json.dumps(dict(id=100 + n, note=note)))[0] == 0
        assert n or holding(b"OLDROWS")

    def succeeds(*args, who="fin"):
        r = w.fedcat(*args, who=who)
        assert r[0] == 0, r
        return r[1]

    succeeds("mover", "finance.pay", "--from", "log", "--to", "files", "--leave", "0s", "--once")
    moved = w.call("GET", "/v1/clock")[1]["version"]
    assert until(lambda: w.call("GET", "/v1/clock")[1]["horizon"] >= moved, 130)
    said = succeeds("collector", "finance.pay", "--once", who=None if os.environ.get("CONTROL") else "fin")
    if not holding(b"OLDROWS"):
        return 0, "the moved records left the log"
    assert "lost their holds" in said, said
    return 1, "the records have moved and the horizon has passed, but the collector waits for the hold of a table that cannot reach the log"


if __name__ == "__main__":
    run(test, options=("--nodes", "1", "--retention", "5s"))
