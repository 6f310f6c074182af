#!/usr/bin/env python3
"""A row store's rows are cached. A correction replaces the greatest name, and `fedcat purge --wait` succeeds.
The old name is still in the cache, as a bound in its indexes and heads. A DELETE leaves the same, and so do a front's manifests.
Breaks P98 (promise 13.4): no cached file holds what was erased.
Cause: Corrected.eraseFromCache and Leftovers.searchFiles look only at the cache's Parquet files.
"""

from rig import CONTROL, WORK, T, catalog, create, fedcat, ingest, run, verdict
from traces import holders


def case():
    catalog("2s")
    create("id:long name:string", "rows", "files")
    name = "m-private" if CONTROL else "z-private"
    ingest([{"id": id, "name": name if id == 5 else "ax"[id % 2]} for id in range(400)], "rows")
    fedcat("renderer", T, "--once")
    fedcat("correct", T, "--key", "id=5", "--set", "name=erased")
    fedcat("purge", T, "--wait")
    left = holders(name, f"{WORK}/stores/{T}/files")
    return verdict(not left, "no file with the erased name", left)


run(case)
