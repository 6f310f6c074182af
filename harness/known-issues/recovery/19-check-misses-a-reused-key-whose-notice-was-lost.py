#!/usr/bin/env python3
"""After a backup, a column is dropped and its key goes to a new column, which leaves a notice among the log's holds. The holds are lost.
The backup passes its check, and the restored column shows the values that a producer sent for the new one.
Breaks P177, whose exception for a lost notice allows a wrong answer.
Cause: StoreCheck.beforeTakeover takes a board without notices for a sound one, though the roster shows that it was lost.
"""

import shutil

from rig import TRIGGER, T, at, backup, create, fedcat, ingest, restore, run, sql, works


def case():
    create("log", "files")
    create("log", table="shop.producer")
    ingest([1])
    backup()
    fedcat("schema", "drop-column", T, "v")
    fedcat("schema", "add-column", T, "note", "string")
    fedcat("schema", "remap-column", T, "note", "log", "v")
    ingest([{"id": 2, "v": "for the new column"}], table="shop.producer")
    if TRIGGER:
        shutil.rmtree(at("log/holds"))
    restore()
    if not works("backup", "check", T):
        return True, "the check to fail", "that"
    fedcat("publisher", T, "--once")
    rows = sql(f"SELECT id, v FROM {T} WHERE id = 2 AND v IS NOT NULL")
    return not rows, "the check to fail, or no value of v in row 2", f"a check that passed, and {rows}"


run(case)
