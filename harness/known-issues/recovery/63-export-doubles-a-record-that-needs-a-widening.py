#!/usr/bin/env python3
"""A column of a table without a key is widened after a backup, and the log takes a wider value. After the restore the export calls that
row missing. The
ingest stops and names the column, as the guide says. Once it is widened again the ingest succeeds, the log's own record is published
too, and the row
shows twice.
Breaks P14 and P180.
Cause: ShownRows.read skips a record that does not fit the restored schema, though it is still in the log and will be published.
KeptRecords.readOfLostSchemas does give it, so Comparison.judge calls it missing.
"""

from rig import TRIGGER, T, at, backup, create, fedcat, ids, ingest, restore, run, works


def case():
    create("log", "files", columns="id:long n:int")
    ingest([{"id": 1, "n": 1}])
    backup()
    fedcat("schema", "widen-column", T, "n", "long")
    ingest([{"id": 2, "n": 2**40 if TRIGGER else 2}])
    restore()
    fedcat("backup", "check")
    fedcat("backup", "export", T, at("later"))
    stopped = not works("ingest", T, at("later/missing"))
    fedcat("schema", "widen-column", T, "n", "long")
    if stopped:
        fedcat("ingest", T, at("later/missing"))
    fedcat("publisher", T, "--once")
    found = ids()
    return found == [1, 2], [1, 2], found


run(case)
