#!/usr/bin/env python3
"""A row store is relocated after a backup, with its notice, and takes a confirmed row. After the restore, 'backup check' of 3e28f9b0
says that the
stores hold all of the table, and lifts the quarantine. The table then runs on the stale location, and no export has the row.
Breaks P177, and P184, by which an old client is refused what it would misread.
Cause: That release knows no notices, and the catalog gives it the list of restores and takes its LiftQuarantine whatever level it supports.
"""

import shutil

from rig import CONTROL, PRESENT, main, release

T = "shop.orders"


def test(rig):
    program = PRESENT if CONTROL else release("3e28f9b0") + "/bin/fedcat"
    rig.up()
    rig.create(T)
    rig.ingest(T, [{"id": 1}], "rows")
    rig.run("backup", "create", rig.dir + "/backup")
    rig.run("table", "relocate", T, "rows", shutil.copytree(rig.place(T) + "/rows", rig.dir + "/new-rows"))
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
    check = rig.run("backup", "check", program=program, check=False)
    return (
        check.returncode == 0,
        (
            f"Expected the check to fail or be refused; got exit code "
            f"{check.returncode}: {' '.join((check.stdout + check.stderr).split())[:120]}"
        ),
    )


main(test, 23700)
