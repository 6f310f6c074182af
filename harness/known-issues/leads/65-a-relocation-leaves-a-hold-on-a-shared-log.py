#!/usr/bin/env python3
"""Two tables read one log. One is relocated to a copy, and later dropped. Its hold stays at the old location, so the other table's log
is never trimmed
again, and the collector gives no reason.
Breaks P33 and P71.
Cause: Departures.keeps takes a relocated source for the same source, so nothing releases the hold at a log's former location.
"""

import glob
import json
import shutil

from rig import CONTROL, WORK, T, catalog, create, fedcat, ingest, move, need, run, source, verdict, version, within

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
    create("id:long", source("log"), table=SHARER)
    ingest([{"id": 1}])
    fedcat("publisher", SHARER, "--once")
    if not CONTROL:
        fedcat("table", "relocate", SHARER, "log", shutil.copytree(source("log")["location"], WORK + "/copy"), must=False)
    fedcat("table", "drop", SHARER)
    trimmed = is_trimmed()
    return verdict(trimmed, "the log to be trimmed after the drop", "that" if trimmed else "that it keeps every record")


run(case)
