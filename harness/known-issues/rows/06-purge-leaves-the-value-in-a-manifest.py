#!/usr/bin/env python3
"""A file has three rows. The one with the greatest name is deleted, and `fedcat purge --wait` succeeds.
The name is still in the file store, as a bound in a manifest. The purge names no such place.
Breaks P98 (promise 13.4, changing-rows.md).
Cause: IcebergStore.dropDead keeps the replaced file's entry with its bounds, and Leftovers.searchFiles looks only at Parquet files.
"""

from rig import CONTROL, WORK, T, catalog, create, fedcat, run, sql, verdict
from traces import holders


def case():
    catalog("2s")
    create("id:long name:string", "files")
    name = "m-private" if CONTROL else "z-private"
    sql(f"INSERT INTO {T} VALUES (1, 'a'), (2, '{name}'), (3, 'x')")
    sql(f"DELETE FROM {T} WHERE id = 2")
    fedcat("purge", T, "--wait")
    left = holders(name, WORK + "/stores")
    return verdict(not left, "no file with the erased name", left)


run(case)
