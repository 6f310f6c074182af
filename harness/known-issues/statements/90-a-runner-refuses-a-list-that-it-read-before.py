#!/usr/bin/env python3
"""An ingest takes a list of three million ints. A SQL server with default settings refuses it until it has moved to files.
The release before read it. Cause: NestedHeap allows 2.8 million elements in a runner's 512 MiB. The control has two million."""

from rig import CONTROL, main


def check(rig):
    length = 2_000_000 if CONTROL else 3_000_000
    rig.create("n.t", id="long", samples="list<int>")
    rig.serve()
    rig.ingest("n.t", [{"id": 1, "samples": [1] * length}])
    done = rig.attempt("SELECT len(samples) AS n FROM n.t", "--server", rig.server_url)
    if done.returncode and "too long" not in done.stderr:
        raise RuntimeError(done.stderr)
    return str(length) in done.stdout, f"Expected the length {length}; got {(done.stdout + done.stderr).strip()[:120]}."


main(check)
