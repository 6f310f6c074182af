#!/usr/bin/env python3
"""A job reads a table's inserted rows. The voter's disk then goes back to before them, and other rows are inserted.
Once the catalog's version has passed the cursor's again, the job goes on with no error, and never gets the first new rows.
Breaks promise 13.5 (P100).
Cause: ChangeCursor.obstacleTo compares only the versions' numbers, and Edits.written gives the origins out again.
"""

from rig import CONTROL, T, catalog, changes, copy_disk, create, fedcat, need, run, sql, verdict


def case():
    catalog()
    create("id:long", "files")
    copy_disk()
    sql(f"INSERT INTO {T} VALUES (1), (2)")
    need(changes() == [[1], [2]], "the first run was wrong")
    if not CONTROL:
        copy_disk(back=True)
    if fedcat("sql", "; ".join(f"INSERT INTO {T} VALUES ({id})" for id in (7, 8, 9)), must=CONTROL).returncode:
        return verdict(True, "the new rows or a refusal", "a refused INSERT")
    got = changes()
    return verdict(got == [[7], [8], [9]] or (got is None and not CONTROL), "the rows 7, 8 and 9, or a refused cursor", got)


run(case)
