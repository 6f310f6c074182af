#!/usr/bin/env python3
"""Take a backup, create a table, load 2 rows and ingest 3 into its row store. Restore by the guide, and create the table again (step 6).
`backup check` says that its stores hold all of it, the export has 0 rows, and `discard` says that nothing is kept. No command reaches
the 5 rows.
Breaks recovery.md#restoring (steps 6 and 7) and "Rows that came later stay in the stores until you give them up by their number".
Cause: a store's directory is named by the table's id. The new table has another id, and the check and the export look only under that.
The control creates the table before the backup.
"""

import pyarrow.parquet
from rig import CONTROL, run

TABLE = "shop.orders"


def scenario(rig):
    rig.nodes_up("--heap", "256m")
    if CONTROL:
        rig.create(TABLE, "rows", "files")
    rig.fedcat("backup", "create", "catalog.backup")
    if not CONTROL:
        rig.create(TABLE, "rows", "files")
    rig.fedcat("load", TABLE, "-", "--format", "csv", input="id,v\n1,a\n2,a\n")
    rig.ingest(TABLE, [3, 4, 5])
    rig.down()

    rig.nodes_up("--heap", "256m", "--restore", "catalog.backup", name="restored")
    rig.fedcat("backup", "check")
    if not CONTROL:
        rig.create(TABLE, "rows", "files")
        rig.fedcat("backup", "check", TABLE)
    rig.fedcat("backup", "export", TABLE, "later")
    rig.fedcat("backup", "discard", TABLE, check=False)
    rows = rig.sql(f"FROM {TABLE}")
    rows += [row for file in (rig.dir / "later").rglob("*.parquet") for row in pyarrow.parquet.read_table(file).to_pylist()]
    ids = sorted({row["id"] for row in rows})
    return ids == [1, 2, 3, 4, 5], f"Expected the confirmed rows 1 to 5 in the table or its export; got {ids}."


run(18200, scenario)
