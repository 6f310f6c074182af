#!/usr/bin/env python3
"""The manual's steps for a salvage bring back a row whose tombstone the table has published, and the topic still holds.
A data file is lost. Meanwhile a producer deletes one of its keys. Then come salvage, publisher, export, and the ingest of `missing`.
Breaks P102, and recovery.md#later-rows, which excuses only "a row whose deletion no store remembers".
Cause: Resolution.apply kills nothing for a key whose row was given up, so Comparison.judge calls the moved record missing.
"""

import glob
import os

from rig import CONTROL, main


def case(rig):
    kafka = rig.kafka()
    table = rig.create("stock", {"id": "long", "amount": "int"}, {}, location=kafka.topic("stock"))
    kafka.send("stock", *[(str(key), {"id": key, "amount": 5}) for key in (1, 2, 3)])
    table.publish()
    table.move()
    kafka.send("stock", ("2", None))
    if CONTROL:
        table.publish()
    [data] = [path for path in glob.glob(rig.dir + "/stock/files/**/*.parquet", recursive=True) if "/cache/" not in path]
    os.remove(data)
    rig.run("salvage", table.name, "--accept-loss")
    table.publish()
    rig.tell("backup", "export", table.name, rig.dir + "/later")
    rig.run("ingest", table.name, rig.dir + "/later/missing")
    return "the keys", [(1,), (3,)], table.rows("id")


main(case)
