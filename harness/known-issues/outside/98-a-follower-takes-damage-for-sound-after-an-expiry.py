#!/usr/bin/env python3
"""A bit flips in a followed table's file. While no pool runs, the owner removes another file, and expires the attached snapshot.
The follower then takes the damaged file for sound. Cause: nothing says any more which files a sum was of. The control expires nothing."""

import os

import pyarrow as pa
from lake import append, follow, iceberg
from rig import CONTROL, fedcat, run, sql, start, table, until


def case():
    owner = iceberg({"id": pa.int64(), "port": pa.string()}, **{"write.parquet.compression-codec": "uncompressed"})
    append(owner, (1, "Aden"), (2, "Santos"), (3, "Vigo"))
    damaged = next(iter(owner.scan().plan_files())).file.file_path.removeprefix("file://")
    append(owner, (4, "Busan"))
    t = table({"id": "long", "port": "string"})
    pool, first = follow(t, owner), owner.current_snapshot()
    query = f"SELECT port FROM {t} WHERE id = 2"
    assert sql(query) == [["Santos"]]
    pool.terminate()
    pool.wait()
    with open(damaged, "r+b") as file:
        file.seek(file.read().index(b"Santos"))
        file.write(b"R")
    owner.delete("id = 4")
    if not CONTROL:
        # PyIceberg's expiry deletes no file.
        owner.maintenance.expire_snapshots().by_id(first.snapshot_id).commit()
        os.remove(first.manifest_list.removeprefix("file://"))
    start("bin/fedcat", "workers", t)
    until(lambda: str(owner.current_snapshot().snapshot_id) in fedcat("table", "show", t).stdout, True)
    found = sql(query)
    return "the value, unless the query fails,", [["Santos"]], [["Santos"]] if isinstance(found, str) else found


run(case)
