#!/usr/bin/env python3
"""A row store loses confirmed rows, as after a failover. Queries still give every row, from the cache. The salvage gives the rows up
without naming that
copy, the export has none of them, and the discard asks for no number. So fedcat throws away its own last copy.
Breaks P37, P179 and P180.
Cause: The salvage sets no mark on the cache, and KeptReader.read reads only logs, row stores and data files. The cache counts as
recomputable even
when its source is lost.
"""

import json
import shutil

from rig import CONTROL, WORK, T, catalog, create, fedcat, ingest, need, put_back, run, source, sql, verdict


def case():
    catalog()
    create("id:long", "rows", "files")
    store = source("rows")["location"]
    ingest([{"id": 0}], into="rows")
    shutil.copytree(store, WORK + "/standby")
    ingest([{"id": n} for n in range(1, 1001)], into="rows")
    fedcat("renderer", T, "--once")
    if not CONTROL:
        put_back(WORK + "/standby", store)

    def count():
        return sql(f"SELECT count(DISTINCT id) FROM {T}")[0][0]

    need(count() == 1001, "the cache did not answer")
    fedcat("salvage", T, "--accept-loss")
    found = count() + json.loads(fedcat("backup", "export", T, WORK + "/export", "--json").stdout)["missing"]
    discard = fedcat("backup", "discard", T, "--yes", must=False)
    return verdict(
        found == 1001,
        "the 1001 rows of the last query in the table or the export",
        f"{found}, and exit code {discard.returncode} from a discard without a number",
    )


run(case)
