#!/usr/bin/env python3
"""A file is loaded, then 20,000 others, and then the first again. Its rows double.
Cause: a table's note has room for 20,000 files. The control loads one fewer."""

from rig import CONTROL, fedcat, refused, run, sql, table, write


def case():
    t = table("id:long")
    fedcat("load", t, write("first.csv", "id\n-1\n"))
    for i in range(20_000 - CONTROL):
        write(f"in/{i}.csv", f"id\n{i}\n")
    fedcat("load", t, "in")
    refused("load", t, "first.csv")
    return "the count of its rows", 1, sql(f"SELECT count(*) FROM {t} WHERE id < 0")[0][0]


run(case)
