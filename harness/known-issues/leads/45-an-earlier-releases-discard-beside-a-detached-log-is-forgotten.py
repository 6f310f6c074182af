#!/usr/bin/env python3
"""A table without a key loses rows, which are ingested again. An earlier release discards them while their log is detached. After the
upgrade the log is attached again. The next salvage calls them missing again, so ingesting its export doubles them.
Cause: that release's note names only the logs that the table had then. In the control, this release does it all."""

import glob
import json
import os
from contextlib import nullcontext

from earlier import release
from rig import CONTROL, WORK, T, catalog, catalog_down, fedcat, ingest, move, need, run, source, sql, verdict, version, within


def lose_and_bring_back(directory, *ids):
    ingest([{"id": key} for key in ids])
    move()
    for file in glob.glob(f"{WORK}/stores/{T}/files/fedcat/*/data/*.parquet"):
        os.remove(file)
    fedcat("salvage", T, "--accept-loss")
    fedcat("backup", "export", T, directory)
    fedcat("ingest", T, directory + "/missing", "--source", "rows")


def discard_beside_a_detached_log():
    catalog("5s")
    definition = {"table": T, "columns": [{"name": "id", "type": "long"}], "sources": [source(kind) for kind in ("log", "rows", "files")]}
    fedcat("table", "create", "-f", "-", stdin=json.dumps(definition))
    lose_and_bring_back(WORK + "/first", 1, 2)
    fedcat("table", "detach", T, "log")
    detached = version()
    need(within(180, lambda: json.loads(fedcat("clock", "--json").stdout)["horizon"] >= detached), "the horizon did not pass the detach")
    fedcat("backup", "discard", T, "--yes", "--give-up", 2)
    catalog_down()


def case():
    with nullcontext() if CONTROL else release("e5eb667c"):
        discard_beside_a_detached_log()
    fedcat("cluster", "up", "--dir", WORK + "/cluster")
    fedcat("table", "attach", T, "-f", "-", stdin=json.dumps(source("log", start=[2])))
    lose_and_bring_back(WORK + "/second", 3)
    got = sql(f"FROM {T} ORDER BY id")
    return verdict(got == [[1], [2], [3]], "the rows 1, 2 and 3", got)


run(case)
