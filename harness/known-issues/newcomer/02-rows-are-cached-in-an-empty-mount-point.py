#!/usr/bin/env python3
"""A file store's volume is away for a while, which leaves an empty directory. Rows are ingested into the log meanwhile.
They are written into that directory, as Parquet files of the cache. Once the volume is back it hides them from the collector and `purge`.
Breaks P53 and stores.md#locations ("no row goes into an empty mount point"). The control leaves the volume in place.
Cause: the writers of the cache never call Stores.requireMarker, as movers and statements do.
"""

import pyarrow.parquet
from rig import CONTROL, require, run, within


def scenario(rig):
    rig.up("--heap", "256m")
    rig.create("shop.orders", "log", "files")
    store, volume, beneath = rig.stores / "shop.orders/files", rig.dir / "volume", rig.dir / "beneath"
    rig.ingest("shop.orders", range(5))
    require(within(60, lambda: any(store.rglob("*.parquet"))), "the cache to be in use")
    if not CONTROL:
        store.rename(volume)
        store.mkdir()
    rig.ingest("shop.orders", range(5, 10), v="private")
    within(20, lambda: False)
    if not CONTROL:
        store.rename(beneath)
        volume.rename(store)
    rows = [row for file in beneath.rglob("*.parquet") for row in pyarrow.parquet.read_table(file).to_pylist()]
    strays = sum("private" in row.values() for row in rows)
    return strays == 0, f"Expected no row in the empty mount point; got {strays} there."


run(18040, scenario)
