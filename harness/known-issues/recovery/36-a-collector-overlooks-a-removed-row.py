#!/usr/bin/env python3
"""Another program removes a row from a row store. The collector does not notice, and goes on freeing.
Cause: RowSurvey counts only a part of a long lane in each round. Many lanes make that part small. The control has one lane."""

import glob
import sqlite3

from rig import TRIGGER, T, at, create, fedcat, ingest, run


def case():
    create("rows", "files", rows={"lanes": 512 if TRIGGER else 1})
    ingest([{"id": 1, "v": f"v{n}"} for n in range(200_000)], "rows")
    removed = 0
    for path in glob.glob(at("rows/**/*.db"), recursive=True):
        with sqlite3.connect(path) as database:
            for (table,) in database.execute("SELECT name FROM sqlite_master WHERE type = 'table' AND sql LIKE '%c2%'").fetchall():
                removed += database.execute(f"DELETE FROM {table} WHERE c2 = 'v100000'").rowcount
    assert removed == 1, removed
    done = fedcat("collector", T, "--once", must=False)
    return "collected nothing" in done.said, "the collector to stop", f"exit code {done.returncode} and '{done.said[:200]}'"


run(case)
