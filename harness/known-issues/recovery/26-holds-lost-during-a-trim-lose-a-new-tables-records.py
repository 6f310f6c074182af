#!/usr/bin/env python3
"""A collector's deletion of a segment is slow. Meanwhile the log's holds are lost, and a new table joins and publishes those records.
The deletion then takes rows that the new table has shown, and its queries fail. It needs a C compiler, for the slow disk.
Breaks P52. It is the second case in docs/stores.md#lost-holds.
Cause: the floor is lost with the holds, and Holds.take lets a table join below it, though the roster shows the loss.
"""

import os
import shutil
import subprocess

from rig import ENV, TRIGGER, T, at, children, create, go_on, ids, ingest, move, run, until, works


def case():
    slow = at("slow.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", slow, os.path.dirname(__file__) + "/lib/slow_unlink.c"], check=True)
    create("log", "files")
    ingest([1, 2, 3])
    move()
    go_on()
    open(at("stall"), "w").close()
    collector = subprocess.Popen(["bin/fedcat", "collector", T, "--once"], env={**ENV, "LD_PRELOAD": slow, "STALL": at("stall")})
    children.append(collector)
    until(lambda: os.path.exists(at("stall.reached")))
    if TRIGGER:
        shutil.rmtree(at("log/holds"))
    create("log", table="shop.new")
    works("publisher", "shop.new", "--once")
    before = ids("shop.new")
    os.remove(at("stall"))
    collector.wait(60)
    after = ids("shop.new")
    return before != [1, 2, 3] or after == before, f"the new table to go on showing {before}", after


run(case)
