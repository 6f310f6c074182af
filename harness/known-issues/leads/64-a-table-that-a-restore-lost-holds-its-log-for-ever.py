#!/usr/bin/env python3
"""A second table begins to read a log after the backup. After the restore that table does not exist, but its hold does. The log is
never trimmed again,
the collector gives no reason, and 'backup discard' of the lost table answers unknown_table.
Breaks P33.
Cause: Only the collector of a table of that name turns such a hold into a keep mark (Collector.keepOlderHolds). KeptData.addIfItKeeps
looks only for
keep marks, and the check leaves none for a hold whose table the catalog lacks.
"""

import glob
import json

from rig import CONTROL, T, backup, catalog, create, fedcat, ingest, move, need, restore, run, source, verdict, version, within

SHARER = "shop.sharer"


def is_trimmed():
    """Moves a record, and says whether a collector then frees it."""
    ingest([{"id": 2}])
    move()
    moved = version()
    create("id:long", "log", table="shop.other")
    need(within(30, lambda: json.loads(fedcat("clock", "--json").stdout)["horizon"] >= moved), "the horizon did not move")
    for table in (SHARER, T, T):
        fedcat("collector", table, "--once", must=False)
    return not glob.glob(source("log")["location"] + "/lane-0/" + "0" * 19 + ".segment")


def case():
    catalog("5s")
    create("id:long", "log", "files")
    ingest([{"id": 1}])
    backup()
    if not CONTROL:
        create("id:long", source("log"), table=SHARER)
        fedcat("publisher", SHARER, "--once")
    restore("5s")
    fedcat("backup", "release", "--yes")
    for table in (T, SHARER):
        fedcat("backup", "discard", table, "--yes", must=False)
    trimmed = is_trimmed()
    return verdict(trimmed, "the log to be trimmed after the discards", "that" if trimmed else "that it keeps every record")


run(case)
