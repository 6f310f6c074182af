#!/usr/bin/env python3
"""A row store loses two ingested rows, a salvage gives them up, and the store is detached. `fedcat verify` then passes.
Cause: gaps are not sought among the rows that were ingested into a detached row store. The control does not detach it."""

import shutil

from rig import CONTROL, main


def test(rig):
    rig.up()
    rig.create("shop.orders")
    store = rig.place("shop.orders") + "/rows"
    rig.ingest("shop.orders", [{"id": 1}], "rows")
    shutil.copytree(store, store + "-earlier")
    rig.ingest("shop.orders", [{"id": 2}, {"id": 3}], "rows")
    shutil.rmtree(store)
    shutil.move(store + "-earlier", store)
    rig.run("salvage", "shop.orders", "--accept-loss", "--keep-last-write")
    rig.run("mover", "shop.orders", "--from", "rows", "--to", "files", "--leave", "0s", "--every", "0s", "--once")
    if not CONTROL:
        rig.run("table", "detach", "shop.orders", "rows")
    done = rig.run("verify", "shop.orders", check=False)
    return done.returncode == 0, f"Expected verify to report a gap; it exited with {done.returncode}: {' '.join(done.stdout.split())}"


main(test, 17140)
