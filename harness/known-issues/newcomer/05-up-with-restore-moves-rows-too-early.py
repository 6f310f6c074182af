#!/usr/bin/env python3
"""Take a backup, add a column, and ingest rows that have it. Restore with `fedcat up --restore`, run `backup check`, and add and remap
the column.
recovery.md#restoring says to do that "before the movers start", but the quarantine refuses it, and `up` has started a pool that moves
the rows
as soon as the check ends. The column reads as null, and only the export's `other` has the values. The control restores with `cluster up`.
Cause: UpCommand.run starts the workers also with --restore, and says nothing of it.
"""

from rig import CONTROL, QUICK, require, run, within

TABLE = "shop.orders"


def scenario(rig):
    rig.nodes_up("--heap", "256m")
    rig.create(TABLE, ("log", {"to": "files"} | QUICK), "files")
    rig.fedcat("backup", "create", "catalog.backup")
    rig.fedcat("schema", "add-column", TABLE, "fee", "int")
    rig.ingest(TABLE, range(3), fee=7)
    rig.down()

    restore = ("--heap", "256m", "--restore", "catalog.backup")
    if CONTROL or rig.up(*restore, name="restored", check=False).returncode == 2:
        rig.nodes_up(*restore, name="restored")
    rig.fedcat("backup", "check")
    # The time that it takes to type the next command.
    within(20, lambda: rig.rows_in(TABLE, "files"))
    rig.fedcat("schema", "add-column", TABLE, "fee", "int")
    rig.fedcat("schema", "remap-column", TABLE, "fee", "log", "fee")
    rig.up(name="restored")
    require(within(60, lambda: rig.rows_in(TABLE, "files") == 3), "the rows to move")
    fees = [row["fee"] for row in rig.sql(f"FROM {TABLE}")]
    return fees == [7, 7, 7], f"Expected the fees [7, 7, 7] after the guide's steps; got {fees}."


run(18240, scenario)
