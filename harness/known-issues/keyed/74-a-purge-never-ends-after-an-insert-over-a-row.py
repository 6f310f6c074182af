#!/usr/bin/env python3
"""Debezium's last change of an idle table is an insert of a key that the table has, as after a TRUNCATE that the connector skips.
Nothing shows a deferrable key. A purge then leaves the replaced row's whole file, with a row that a delete took before, and never succeeds.
Cause: `HeldRows` holds any row that an insert replaced, until a later transaction. In the control, that change is an update."""

import shutil

from rig import CONTROL, PORT, envelope, main


def case(rig):
    cluster = rig.dir + "/cluster"
    rig.run("cluster", "down", "--dir", cluster)
    shutil.rmtree(cluster)
    rig.run("cluster", "up", "--dir", cluster, "--nodes", "1", "--base-port", str(PORT), "--heap", "256m", "--retention", "5s")
    table = rig.create_for_envelopes()
    rig.kafka().send("orders", envelope("c", 5, 1, "a"), envelope("c", 6, 2, "secret"), envelope("d", 15, 2, "secret"))
    rig.kafka().send("orders", envelope("u" if CONTROL else "c", 25, 1, "b"))
    table.publish()
    table.move()
    purge = rig.run("purge", table.name, "--wait", check=False)
    print(purge.stdout + purge.stderr)
    # With 8 it is complete, and names what it cannot reach, such as the topic's records.
    return "that the purge completes:", True, purge.returncode in (0, 8)


main(case)
