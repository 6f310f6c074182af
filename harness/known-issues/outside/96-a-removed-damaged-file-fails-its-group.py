#!/usr/bin/env python3
"""The owner of a followed table removes a damaged file. A sound file of its group of checksums then fails every query, for good.
In the control the removed file is sound."""

import hashlib
import itertools
import os

import pyarrow as pa
from lake import follow, iceberg, parquet
from rig import CONTROL, WORK, run, sql, table, until


def group(path):
    return int.from_bytes(hashlib.sha256(path.encode()).digest()[:4], "big") % 2048


def case():
    owner = iceberg({"id": pa.int64(), "port": pa.string()})
    sound = parquet(pa.table({"id": [1], "port": ["Aden"]}))
    removed = next(path for n in itertools.count() if group(path := f"{WORK}/{n}.parquet") == group(sound))
    os.rename(parquet(pa.table({"id": [2], "port": ["Santos"]}), compression="none"), removed)
    owner.add_files([sound, removed])
    t = table({"id": "long", "port": "string"})
    follow(t, owner)
    query = f"SELECT port FROM {t} ORDER BY id"
    assert sql(query) == [["Aden"], ["Santos"]]
    if not CONTROL:
        with open(removed, "r+b") as file:
            file.seek(file.read().index(b"Santos"))
            file.write(b"R")
    owner.delete("id = 2")
    return "the rows of the owner's sound snapshot", [["Aden"]], until(lambda: sql(query), [["Aden"]], 30)


run(case)
