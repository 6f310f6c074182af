#!/usr/bin/env python3
"""A catalog's first backup is taken with --copy. The log is then relocated, without --no-notice, and takes more rows.
That backup passes its check at the old location. The later rows are in neither the table nor the export.
Breaks P177 and P178.
Cause: BackupCommand.create sends no RecordBackup for a copy, so NoticeRules asks for no notice, and the check does not doubt that.
"""

from rig import TRIGGER, T, at, backup, copy, create, export, fedcat, ids, ingest, restore, run, works


def case():
    create("log", "files")
    ingest([1, 2])
    backup("backup", *(["--copy"] if TRIGGER else []))
    copy(at("log"), at("new-log"))
    fedcat("table", "relocate", T, "log", at("new-log"))
    ingest([3, 4])
    restore()
    if not works("backup", "check"):
        return True, "the check to fail", "that"
    fedcat("publisher", T, "--once")
    found = sorted(ids() + export()["missing"])
    return (
        found == [1, 2, 3, 4],
        "the check to fail, or all four rows",
        f"a check that passed, and {found} in the table and the export together",
    )


run(case)
