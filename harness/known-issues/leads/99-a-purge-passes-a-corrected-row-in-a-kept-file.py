#!/usr/bin/env python3
"""A row moves into the files after the backup. After the restore a correction replaces it in the row store. The purge succeeds,
though the kept file has the old value. The control discards what is kept first."""

import glob

import pyarrow.parquet
from rig import CONTROL, WORK, T, backup, catalog, create, fedcat, ingest, move, restore, run, verdict


def case():
    catalog("5s")
    create("id:long note:string", "rows", "files")
    ingest([{"id": 1, "note": "secret"}, {"id": 2, "note": "kept"}], into="rows")
    backup()
    move("rows")
    restore("5s")
    fedcat("backup", "release", "--yes")
    if CONTROL:
        fedcat("backup", "discard", T, "--yes")
    fedcat("correct", T, "--key", "id=1", "--set", "note=public")
    code = fedcat("purge", T, "--wait", must=False).returncode
    files = glob.glob(f"{WORK}/stores/{T}/files/fedcat/*/data/*.parquet")
    left = sum("secret" in pyarrow.parquet.ParquetFile(file).read()["note"].to_pylist() for file in files)
    return verdict(code or not left, "the purge to fail, or to erase the old value", f"exit code {code}, and the value in {left} files")


run(case)
