#!/usr/bin/env python3
"""PyIceberg loads a table often while it is purged. Afterwards one of the front's manifests in the cache still has the deleted row's
value, as a file's bound. One load must fall between the purge's fold and its rewrite. In the control the loads are too rare to be busy."""

import os
import threading

import fastavro
from pyiceberg.catalog import load_catalog
from rig import CONTROL, WORK, create, fedcat, free_port, ingest, judge, move, sql, start_front

port = free_port()
fedcat("cluster", "up", "--dir", WORK / "catalog", "--nodes", 1, "--heap", "256m", "--base-port", port, "--retention", "5s")
os.environ["FEDCAT_URL"] = f"http://127.0.0.1:{port}"
front, ended = load_catalog("front", type="rest", uri=start_front()), threading.Event()
create("shop.orders", {"id": "long", "note": "string"})


def load_often():
    for _ in range(0 if CONTROL else 40):
        front.load_table("shop.orders")
    while not ended.wait(2.5 if CONTROL else 0.4):
        front.load_table("shop.orders")


loads = threading.Thread(target=load_often, daemon=True)
loads.start()
for n in range(6):
    ingest("shop.orders", [{"id": 2 * n, "note": "a secret"}, {"id": 2 * n + 1, "note": "kept"}])
    move("shop.orders")
    sql("DELETE FROM shop.orders WHERE note = 'a secret'")
    fedcat("purge", "shop.orders", "--wait")
    left = [file.name for file in WORK.glob("stores/**/*.avro") if "a secret" in str(list(fastavro.reader(file.open("rb"))))]
    print(f"purge {n + 1}: {left}", flush=True)
    if left:
        break
assert loads.is_alive()
ended.set()
loads.join()
judge("the manifests that have the deleted value after a purge", [], left)
