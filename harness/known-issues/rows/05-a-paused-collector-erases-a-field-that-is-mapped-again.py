#!/usr/bin/env python3
"""A column of a row store is remapped by mistake, and the horizon passes. A collector is paused in the middle of a round.
The remap is undone, and queries show the values again. The collector goes on, and erases the field under those cuts.
Breaks P51 and promise 2.1: a frozen worker costs no row, and a version's rows never change.
Cause: Versions.collect drops the fields that its retention lacks, though a later remap can make them needed again.
"""

import time

from rig import CONTROL, T, answer, catalog, create, fedcat, ingest, resume_to_its_end, run, start, start_and_pause_at, verdict


def case():
    catalog("2s")
    create("id:long note:string", "rows", "files")
    ingest([{"id": 1, "note": "kept"}], "rows")
    fedcat("schema", "remap-column", T, "note", "rows", "other")
    time.sleep(6)
    collect = "collector", T, "--once"
    paused = None if CONTROL else start_and_pause_at("collecting", *collect)
    fedcat("schema", "remap-column", T, "note", "rows", "c2", must=False)
    before = answer(f"FROM {T}")
    resume_to_its_end(paused or start(*collect))
    after = answer(f"FROM {T}")
    return verdict(after == before, f"{before}, as before the collector went on", after)


run(case)
