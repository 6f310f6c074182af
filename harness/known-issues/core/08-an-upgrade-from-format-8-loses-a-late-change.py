#!/usr/bin/env python3
"""The steps of docs/upgrading.md are followed from format 8. A forgotten client adds a column after the backup's version was compared
with the clock, and before the nodes stop. That change is confirmed, and then lost without a word. The control adds it earlier.
Cause: the old nodes still take commits after the comparison."""

from rig import CONTROL, main, release


def test(rig):
    earlier = release("bcf4b43d") + "/bin/fedcat"
    add = ["schema", "add-column", "shop.t", "port", "string"]
    rig.up(program=earlier)
    rig.create("shop.t", program=earlier)
    if CONTROL:
        rig.run(*add, program=earlier)
    rig.run("backup", "create", rig.dir + "/backup", program=earlier)
    rig.run("clock", program=earlier)
    if not CONTROL:
        rig.run(*add, program=earlier)
    rig.run("cluster", "down", "--dir", rig.cluster, program=earlier)
    rig.cluster += "-new"
    rig.run("cluster", "up", "--dir", rig.cluster, "--nodes", "1", "--base-port", str(rig.port), "--restore", rig.dir + "/backup")
    rig.run("backup", "check")
    failure = rig.run("sql", "SELECT port FROM shop.t", check=False).stderr
    return "port" in failure, f"Expected the confirmed column after the upgrade; got '{' '.join(failure.split())[:150]}'."


main(test, 11080)
