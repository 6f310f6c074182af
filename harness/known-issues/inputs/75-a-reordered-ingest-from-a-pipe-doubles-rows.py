#!/usr/bin/env python3
"""An ingest from a pipe stops at a bad row. It is repeated with the later rows first, and writes the earlier ones again.
Cause: a pipe has no path, and its first batch shares no row with the note's. The control keeps the order."""

from rig import CONTROL, refused, run, sql, table


def case():
    t = table("id:long")
    first, second = ("".join(f"{i}\n" for i in range(at, at + 50_000)) for at in (0, 50_000))
    assert refused("ingest", t, "--format=csv", stdin="id\n" + first + "x\n")
    refused("ingest", t, "--format=csv", stdin="id\n" + (first + second if CONTROL else second + first))
    return "the count of doubled rows", 0, sql(f"SELECT count(*) - count(DISTINCT id) FROM {t}")[0][0]


run(case)
