#!/usr/bin/env python3
"""A row moves from the log to the row store after a backup. After the restore it is deleted and purged. The purge says 'Erased 1 dead
row' and exits
with 0, with no line 'stuck'. The row store still has the row, and 'backup export' writes it out.
Breaks P98, and changing-rows.md, by which rows that a restore keeps are stuck.
Cause: Leftovers.searchRows reads only the positions below the cut's end, at the cut's revision. What a restore or a salvage keeps lies
beyond them,
or in its own SQL tables, and noteKept is called only if a moved row was found.
"""

from rig import TRIGGER, T, backup, create, export, fedcat, ingest, move, restore, run, sql, works


def case():
    create("log", "rows", "files")
    ingest([{"id": 1, "v": "private"}, 2])
    backup()
    if TRIGGER:
        move("log", "rows")
    restore()
    fedcat("backup", "check")
    fedcat("backup", "release", "--yes")
    sql(f"DELETE FROM {T} WHERE id = 1")
    move()
    purged = works("purge", T, "--wait")
    assert purged or TRIGGER
    left = "private" in str(export("id", "v"))
    return (
        not (purged and left),
        "the row to be gone, or the purge to fail",
        f"a purge that {'passed' if purged else 'failed'}, and the row {'in the export' if left else 'gone'}",
    )


run(case)
