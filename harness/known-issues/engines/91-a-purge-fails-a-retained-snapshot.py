#!/usr/bin/env python3
"""PyIceberg loads a busy table often while it is purged. A scan of a snapshot fails for a missing manifest, though its retention has
not passed. Cause: snapshots share manifests that are named by an earlier version. The control collects, and does not purge."""

import itertools
import os
import threading
import time

import fastavro
from pyiceberg.catalog import load_catalog
from rig import CONTROL, ROOT, WORK, create, fedcat, free_port, ingest, judge, spawn, sql, start_front

RETENTION, TABLE, port = 10, "shop.orders", free_port()
fedcat("cluster", "up", "--dir", WORK / "catalog", "--nodes", 1, "--heap", "256m", "--base-port", port, "--retention", f"{RETENTION}s")
os.environ["FEDCAT_URL"] = f"http://127.0.0.1:{port}"
front, ended = load_catalog("front", type="rest", uri=start_front()), threading.Event()
create(TABLE, {"id": "long", "note": "string"})
ingest(TABLE, [{"id": -n, "note": "old"} for n in range(1, 100)])
spawn("mover", ROOT / "bin/fedcat", "mover", TABLE, "--from", "log", "--to", "files", "--leave", "0s", "--every", "0s")
held, failures, ids = [], [], itertools.count(1)


def feed():
    ingest(TABLE, [{"id": next(ids), "note": "new"}])


def load():
    asked, table = time.time(), front.load_table(TABLE)
    with open(table.current_snapshot().manifest_list.removeprefix("file://"), "rb") as listed:
        held.append((asked, table, [manifest["manifest_path"].removeprefix("file://") for manifest in fastavro.reader(listed)]))


def scan():
    for asked, table, manifests in list(held):
        if time.time() - asked < RETENTION and not all(map(os.path.exists, manifests)):
            try:
                table.scan().to_arrow()
            except FileNotFoundError as failure:
                if (age := time.time() - asked) < RETENTION:
                    print(f"{age:.1f} s after its load: {failure}", flush=True)
                    failures.append(age)


def repeat(step):
    while not ended.wait(0.2):
        step()


threads = [threading.Thread(target=repeat, args=[step], daemon=True) for step in (feed, load, scan)]
for thread in threads:
    thread.start()
for n in range(1, 13):
    sql(f"DELETE FROM {TABLE} WHERE id = -{n}")
    fedcat(*(["collector", TABLE, "--once"] if CONTROL else ["purge", TABLE, "--wait"]))
    if failures:
        break
assert all(thread.is_alive() for thread in threads)
ended.set()
for thread in threads:
    thread.join()
judge("the scans that failed within the retention", 0, len(failures))
