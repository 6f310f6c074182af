#!/usr/bin/env python3
"""Below format level 15, a delete arrives between `table upsert --off` and on, and its log is trimmed meanwhile. It becomes its key's
row, with nulls.
Breaks P102. Cause: a table that is made plain there notes no deletes, and keying it applies only the deletes that the log still holds.
In the control, the log is not trimmed.
"""

import shutil
import subprocess

from confluent_kafka import TopicPartition
from rig import CONTROL, PORT, main


def release(commit):
    return subprocess.check_output(["harness/upgrade/release", commit], text=True).strip() + "/bin/fedcat"


def case(rig):
    cluster = rig.dir + "/cluster"
    rig.run("cluster", "down", "--dir", cluster)
    shutil.rmtree(cluster)
    up = ["cluster", "up", "--dir", cluster, "--nodes", "1", "--base-port", str(PORT), "--heap", "256m"]
    subprocess.run([release("b23ec63d"), *up], env=rig.env("512m"), check=True)
    kafka = rig.kafka()
    table = rig.create("stock", {"id": "long", "amount": "int"}, {}, location=kafka.topic("stock"))
    kafka.send("stock", *[(str(key), {"id": key, "amount": 5}) for key in (1, 2)])
    table.publish()
    rig.run("table", "upsert", table.name, "--off")
    kafka.send("stock", ("2", {"fedcat:op": "d", "id": 2}))
    table.publish()
    table.move()
    if not CONTROL:
        for done in kafka.admin.delete_records([TopicPartition("stock", 0, 3)]).values():
            done.result(60)
    rig.run("table", "upsert", table.name, "--drop-duplicates")
    return "the rows", [(1, 5)], table.rows("id, amount")


main(case)
