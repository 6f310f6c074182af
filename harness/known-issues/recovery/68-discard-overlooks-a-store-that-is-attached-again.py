#!/usr/bin/env python3
"""A row store is attached and written after a backup. After the restore it is attached again, as the guide says. The export finds its
confirmed rows,
but 'backup discard' says 'Nothing is kept', and with --yes succeeds without a number. An operator who asks it which tables need an
export misses the
rows.
Breaks P179, and recovery.md, by which the discard makes the export's comparison.
Cause: 'table attach' does not take the store over; only a later writer or collector does. Store.kept goes by the takeover's marks,
while readKept
also goes by the table's restoredAt. TableRecovery.discard compares nothing if the list is empty.
"""

from rig import TRIGGER, T, attach, backup, create, export, fedcat, ingest, restore, run, source


def case():
    create("log", "files", *([] if TRIGGER else ["rows"]))
    backup()
    assert not TRIGGER or attach(source("rows"))
    ingest([1, 2], into="rows")
    restore()
    fedcat("backup", "check")
    assert not TRIGGER or attach(source("rows"))
    assert export()["missing"] == [1, 2]
    done = fedcat("backup", "discard", T, "--yes", must=False)
    return (
        done.returncode == 3 and "--give-up 2" in done.said,
        "a refusal that counts 2 rows",
        f"exit code {done.returncode}: {done.said[:80]}",
    )


run(case)
