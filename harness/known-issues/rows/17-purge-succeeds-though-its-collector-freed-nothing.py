#!/usr/bin/env python3
"""A correction replaces a name in the row store. One data file of the table is missing, so collectors free nothing, as they should.
`fedcat purge --wait` says "Erased" and exits with 0. A plain SELECT on the row store's database still gives the old row.
Breaks P98 (promise 13.4).
Cause: Leftovers.searchCorrected takes a passed horizon for a collection. Purge.round does not ask whether the collector failed.
"""

import glob
import os

from rig import CONTROL, WORK, T, catalog, create, fedcat, ingest, run, sql, verdict
from traces import selectable


def case():
    catalog("2s")
    create("id:long name:string", "rows", "files")
    sql(f"INSERT INTO {T} VALUES (1, 'a')")
    ingest([{"id": 2, "name": "m-private"}], "rows")
    fedcat("correct", T, "--key", "id=2", "--set", "name=erased")
    if not CONTROL:
        os.remove(*glob.glob(WORK + "/stores/**/data/*.parquet", recursive=True))
    purge = fedcat("purge", T, "--wait", must=CONTROL)
    left = selectable("m-private")
    return verdict(
        purge.returncode or not left, "an erased row or a failure", f"exit code {purge.returncode}, with {left} old row in the row store"
    )


run(case)
