#!/usr/bin/env python3
"""A row is lost, and brought back from its log by a salvage's export. It is then deleted. The purge succeeds without naming the log,
which still has its record. In the control the row is never lost."""

import glob
import os

from rig import CONTROL, ENV, PORT, WORK, _undo, fedcat, run, table


def case():
    _undo.append(lambda: fedcat("cluster", "down", "--dir", WORK + "/cluster", must=False))
    fedcat("cluster", "up", "--dir", WORK + "/cluster", "--nodes", 1, "--base-port", PORT, "--heap", "256m", "--retention", "5s")
    ENV["FEDCAT_URL"] = f"http://127.0.0.1:{PORT}"
    sources = [{"name": kind, "kind": kind, "location": kind, "lanes": 1} for kind in ("log", "rows")]
    t = table({"id": "long", "note": "string"}, *sources, key="id")

    def move(source):
        fedcat("mover", t, "--from", source, "--to", "files", "--leave", "0s", "--every", "0s", "--once")

    fedcat("ingest", t, "--source", "log", stdin='{"id": 1, "note": "secret"}\n')
    move("log")
    fedcat("ingest", t, "--source", "log", stdin='{"id": 2, "note": "keeps the segment"}\n')
    if not CONTROL:
        for file in glob.glob(f"{WORK}/stores/{t}/files/fedcat/*/data/*.parquet"):
            os.remove(file)
        fedcat("salvage", t, "--accept-loss")
        fedcat("backup", "export", t, WORK + "/later")
        fedcat("ingest", t, WORK + "/later/missing", "--source", "rows")
        fedcat("backup", "discard", t, "--yes", "--give-up", 1)
        move("rows")
    fedcat("sql", f"DELETE FROM {t} WHERE id = 1")
    print(said := fedcat("purge", t, "--wait").stdout)
    assert any(b"secret" in open(file, "rb").read() for file in glob.glob(WORK + "/stores/log/lane-0/*.segment"))
    return "whether the purge names the log that has the deleted row", True, "'log'" in said


run(case)
