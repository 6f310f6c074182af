#!/usr/bin/env python3
"""A row store with a relative location is attached after the backup, and again after the restore, from the same working directory.
It gets a new directory, and the export lacks its rows without a word. The control names a --store-dir."""

import json

import pyarrow.parquet
from rig import CONTROL, ENV, WORK, fedcat, run

T = "shop.orders"


def attach():
    fedcat("table", "attach", T, "-f", "-", stdin=json.dumps({"name": "rows", "kind": "rows", "location": "orders/rows", "lanes": 1}))


def case():
    if not CONTROL:
        del ENV["FEDCAT_STORE_DIR"]
    files = {"name": "files", "kind": "files", "location": "orders/files"}
    fedcat("table", "create", "-f", "-", stdin=json.dumps({"table": T, "columns": [{"name": "id", "type": "long"}], "sources": [files]}))
    fedcat("backup", "create", "backup")
    attach()
    fedcat("ingest", T, stdin='{"id": 1}\n{"id": 2}\n')
    fedcat("cluster", "down", "--dir", "cluster")
    (WORK / "cluster").rename(WORK / "lost")
    port = ENV["FEDCAT_URL"].split(":")[-1]
    fedcat("cluster", "up", "--dir", "cluster", "--nodes", 1, "--base-port", port, "--heap", "256m", "--restore", "backup")
    fedcat("backup", "check")
    attach()
    fedcat("backup", "export", T, "later")
    missing = [key for file in WORK.glob("later/missing/*.parquet") for key in pyarrow.parquet.ParquetFile(file).read()["id"].to_pylist()]
    return "the missing rows", [1, 2], sorted(missing)


run(case)
