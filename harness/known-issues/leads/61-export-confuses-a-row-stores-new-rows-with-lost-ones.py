#!/usr/bin/env python3
"""After a backup, rows are ingested into a row store, and a statement deletes one. After the restore, other rows are ingested, and one
of those is
deleted. The export lists a new, live row under 'deleted', which the guide says to delete, and the lost live row is not in 'missing'.
Breaks P180 and recovery.md#later-rows.
Cause: A restored table gives a row store's positions out again, and Comparison.judge applies the dead files of both histories by origin
alone. This
is recovery/10 and 11 for a row store, so raising Edits.written does not mend it.
"""

import glob

from rig import CONTROL, WORK, T, backup, catalog, create, fedcat, ingest, restore, run, sql, verdict


def case():
    import pyarrow.parquet

    catalog()
    create("id:long", "log", "rows", "files")
    backup()
    ingest([{"id": 2}, {"id": 3}], into="rows")
    sql(f"DELETE FROM {T} WHERE id = 2")
    restore()
    ingest([{"id": 7}, {"id": 8}], into="log" if CONTROL else "rows")
    sql(f"DELETE FROM {T} WHERE id = 8")
    fedcat("backup", "export", T, WORK + "/export")
    found = {
        name: sorted(
            row["id"]
            for file in glob.glob(f"{WORK}/export/{name}/*.parquet")
            for row in pyarrow.parquet.ParquetFile(file).read().to_pylist()
        )
        for name in ("missing", "deleted")
    }
    wanted = {"missing": [3], "deleted": []}
    return verdict(found == wanted, wanted, found)


run(case)
