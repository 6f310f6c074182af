#!/usr/bin/env python3
"""A backup is restored beside its living catalog, which goes on ingesting into the table's log 12 s after the restore. 'backup check'
passes the table
and takes its stores over, so the living catalog's statements and movers fail. An ingest into the row store does hold the table back.
Breaks P176.
Cause: Rivals.stillAtWork goes by Store.traces, which a log does not give, though each ingested record has a stamp of its catalog and
schema. So a
busy catalog looks idle until its next hand-off.
"""

import time

from rig import TRIGGER, T, at, backup, create, ingest, run, up, works


def case():
    create("log", "rows", "files")
    ingest([1])
    backup()
    up("second", "--restore", at("backup"))
    time.sleep(12)  # The check allows clocks to differ by 10 s.
    up()
    ingest([2], into="log" if TRIGGER else "rows")
    up("second")
    passed = works("backup", "check")
    up()
    goes_on = works("sql", f"DELETE FROM {T} WHERE id = 1")
    return (
        not passed and goes_on,
        "the check to hold the table back",
        f"that it {'passed' if passed else 'did'}, and the living catalog {'goes on' if goes_on else 'is shut out'}",
    )


run(case)
