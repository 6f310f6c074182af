#!/usr/bin/env python3
"""An ingest without --id fails after 50,000 rows. Another input has only a hundred of those rows, and writes them again.
Cause: a note has hashes of at most 512 rows, and these lie between two of them. The control has two hundred."""

from rig import CONTROL, refused, run, sql, table, write


def case():
    t = table("id:long")
    assert refused("ingest", t, write("all.csv", "id\n" + "".join(f"{i}\n" for i in range(50_000)) + "x\n"))
    refused("ingest", t, write("some.csv", "id\n" + "".join(f"{i}\n" for i in range(1, 201 if CONTROL else 101))))
    return "the count of doubled rows", 0, sql(f"SELECT count(*) - count(DISTINCT id) FROM {t}")[0][0]


run(case)
