#!/usr/bin/env python3
"""A catalog of level 13 is restored, and keeps a confirmed row that came after its backup. 'backup discard --yes' of 3e28f9b0 erases
that row's only
copy, with no count and no refusal. upgrading.md relies on that refusal to find missed writers.
Breaks P179.
Cause: The count is made only by the present command. The catalog gives an earlier client a restored table's retention, which is all
that its discard
needs.
"""

import json

from rig import CONTROL, PRESENT, main, release

T = "shop.orders"


def test(rig):
    program = PRESENT if CONTROL else release("3e28f9b0") + "/bin/fedcat"
    rig.up()
    rig.create(T)
    rig.ingest(T, [{"id": 1}], "rows")
    rig.run("backup", "create", rig.dir + "/backup")
    rig.ingest(T, [{"id": 2}], "rows")
    rig.run("cluster", "down", "--dir", rig.cluster)
    rig.cluster = rig.dir + "/restored"
    rig.run(
        "cluster",
        "up",
        "--dir",
        rig.cluster,
        "--nodes",
        "1",
        "--base-port",
        str(rig.port),
        "--heap",
        "256m",
        "--restore",
        rig.dir + "/backup",
    )
    rig.run("backup", "check")
    rig.run("backup", "create", rig.dir + "/next-backup")

    def missing(name):
        return json.loads(rig.run("backup", "export", T, f"{rig.dir}/{name}", "--json").stdout)["missing"]

    assert missing("before") == 1
    discard = rig.run("backup", "discard", T, "--yes", program=program, check=False)
    left = missing("after")
    return left != 1, f"Expected the row to stay without --give-up; got exit code {discard.returncode}, and {left} left."


main(test, 23710)
