#!/usr/bin/env python3
"""An ingest into a row store begins after the backup, and fails after 50,000 rows, saying that a repeat doubles no row. The backup is
restored, and the
guide's export and ingest bring those rows back. The repeat then starts from its first row and succeeds, so 50,000 rows show twice. Into
a log, the
repeat stops and says that its rows are in doubt.
Breaks P79 and P82.
Cause: The note of an ingest into a row store is only in the catalog, and is lost with it. An ingest into a log also leaves a trace on
the log's board
(workers/ingest).
"""

from rig import CONTROL, WORK, T, backup, catalog, create, fedcat, lines, need, restore, run, sql, verdict, write


def case():
    catalog()
    kind = "log" if CONTROL else "rows"
    create("id:long", kind, "files")
    backup()
    sound = [{"id": n} for n in range(50_000)]

    def job(last):
        return fedcat("ingest", T, write("input.jsonl", lines(sound + [{"id": last}])), "--id", "nightly", must=False)

    need(job("x").returncode == 6, "the first run did not fail halfway")
    restore()
    fedcat("publisher", T, "--once", must=False)
    fedcat("backup", "export", T, WORK + "/export")
    fedcat("ingest", T, WORK + "/export/missing")
    need(sql(f"SELECT count(*) FROM {T}") == [[50_000]], "the rows did not come back")
    repeat = job(50_000)
    doubled = sql(f"SELECT count(*) - count(DISTINCT id) FROM {T}")[0][0]
    return verdict(doubled == 0, "no row twice", f"{doubled} twice, after exit code {repeat.returncode}")


run(case)
