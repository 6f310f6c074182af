#!/usr/bin/env python3
"""Eight neighbouring records are deleted, and the log then loses all but the first. The operator follows real-stores.md: discard the
source,
and attach it again with --allow-overlap and --new-from. That always fails, and says that a dead file must be restored from a copy.
Breaks P97 and P58's way out. Cause: DeadSet.renamed cuts a run short with RoaringBitmap.remove, which leaves a container that
RoaringBitmap.validate refuses, so the new dead file fails its read back. In the control five records remain, which is still a good run.
"""

import json
import os
import shutil

from rig import CONTROL, WORK, T, catalog, create, fedcat, ingest, run, source, sql, verdict

KEPT = 5 if CONTROL else 1


def case():
    catalog()
    create("id:long", "log", "files")
    log = source("log")
    ingest({"id": id} for id in range(KEPT))
    shutil.copytree(log["location"], WORK + "/copy")
    ingest({"id": id} for id in range(KEPT, 8))
    fedcat("sql", f"DELETE FROM {T}")
    shutil.rmtree(log["location"])
    os.rename(WORK + "/copy", log["location"])
    fedcat("table", "detach", T, "log", "--discard")
    done = fedcat(
        "table",
        "attach",
        T,
        "-f",
        "-",
        "--allow-overlap=0",
        "--new-from",
        f"0={KEPT}",
        stdin=json.dumps({**log, "name": "again"}),
        must=False,
    )
    if done.returncode:
        return verdict(False, "the log to be attached", " ".join(done.stderr.split()))
    ingest([{"id": 100}], into="again")
    rows = sql(f"SELECT id FROM {T}")
    return verdict(rows == [[100]], "only the new row", rows)


run(case)
