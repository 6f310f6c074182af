#!/usr/bin/env python3
"""An ingest without --id fails after 50,000 rows. One is updated, and its old version is purged. Another input writes it again.
Cause: nothing has the old values any more, and only 512 rows are traced. The control updates nothing."""

from rig import CONTROL, fedcat, refused, run, sql, table, write


def case():
    t = table("id:long port:string")
    assert refused("ingest", t, write("all.csv", "id\n" + "".join(f"{i}\n" for i in range(50_000)) + "x\n"))
    if not CONTROL:
        fedcat("sql", f"UPDATE {t} SET port = 'Aden' WHERE id = 77")
    fedcat("mover", t, "--from", "log", "--to", "files", "--leave", "0s", "--every", "0s", "--once")
    fedcat("purge", t, must=False)
    refused("ingest", t, write("one.csv", "id\n77\n"), "--claim-ttl", "1s")
    return "the count of doubled rows", 0, sql(f"SELECT count(*) - count(DISTINCT id) FROM {t}")[0][0]


run(case)
