#!/usr/bin/env python3
"""If only the file of graves is lost, with some unpublished records, the salvage's own advice doubles keys and drops deletes.
It asks for `table upsert --off`. The second salvage exits with 1, but publishes the other records as plain rows, and queries give no error.
No row's death is in doubt, so those records could be resolved. Breaks P102 and P182. known-issues.md admits repeated keys for a lost
dead file.
Cause: Losses.find and KeyedSalvage.requireResolvable count a file of graves as a lost dead file.
"""

import glob
import os

from rig import CONTROL, main


def case(rig):
    from confluent_kafka import TopicPartition

    kafka = rig.kafka()
    table = rig.create("stock", {"id": "long", "version": "long"}, {"order_by": ["version"]}, location=kafka.topic("stock"))

    def put(key, version):
        return (str(key), {"id": key, "version": version})

    kafka.send("stock", put(1, 1), put(2, 1), put(3, 1))
    table.publish()
    table.move()
    table.sql(f"DELETE FROM {table.name} WHERE id = 3")
    kafka.send("stock", put(9, 1), put(1, 2), ("2", None))
    for done in kafka.admin.delete_records([TopicPartition("stock", 0, 4)]).values():
        done.result(60)
    if not CONTROL:
        [graves] = glob.glob(rig.dir + "/stock/files/**/*.graves", recursive=True)
        os.remove(graves)
    salvage = rig.run("salvage", table.name, "--accept-loss", check=False)
    print(salvage.stdout + salvage.stderr)
    if "--off" in salvage.stderr:
        rig.run("table", "upsert", table.name, "--off")
        rig.tell("salvage", table.name, "--accept-loss")
    return "the keys and versions", [(1, 2)], table.rows("id, version")


main(case)
