#!/usr/bin/env python3
"""The SQL server's only slot is taken by a long query. A DELETE through `fedcat sql` waits 30 s, and is turned away without having run.
The command says that it "may or may not have been saved", and exits with the code for an unknown outcome (cli.md, P135).
A job that must not repeat such a statement stops for a person, after mere overload.
Cause: SqlServerClient.execute takes only three kinds of failure for refusals. The control sends a statement that is refused as wrong."""

import time

from rig import CONTROL, main


def check(rig):
    rig.create("n.t", id="long")
    rig.ingest("n.t", [{"id": 1}])
    rig.serve("--max-queries", "1")
    rig.sql("FROM n.t")
    if not CONTROL:
        rig.spawn("sql", "SELECT count(*) FROM range(100000000000000) WHERE hash(range) = 1")
        time.sleep(10)
    done = rig.attempt("DELETE FROM n.t WHERE %s = 1" % ("no_such_column" if CONTROL else "id"))
    assert done.returncode and rig.sql("FROM n.t", "--local"), "the statement was not turned away"
    return (
        "may or may not" not in done.stderr,
        (
            f"Expected a plain refusal of a statement that never ran; got exit "
            f"code {done.returncode} and '{' '.join(done.stderr.split())[:140]}'."
        ),
    )


main(check)
