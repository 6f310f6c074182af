#!/usr/bin/env python3
"""The volume of a voter's backup_dir is away. The voter creates the directory again on the empty mount point, writes backups there and
records them, so
the collector goes on. The machine is then lost. The newest backup on the volume fails its check with missing data. If the directory
cannot be
written, collection pauses and that backup passes.
Breaks P172 and P173.
Cause: BackupDirectory.draft creates a missing directory, and AutomaticBackups does not notice that the backup which it recorded has
vanished. Stores
have a marker against this, and backup_dir has none.
"""

import json
import os

from rig import CONTROL, WORK, T, answer, catalog, catalog_down, create, fedcat, ingest, move, need, run, verdict, version, within, write


def case():
    volume, backups = WORK + "/mount", WORK + "/mount/backups"
    os.makedirs(backups)
    catalog("5s", "--backup-dir", backups)
    create("id:long", "rows", "files")
    ingest([{"id": 1}, {"id": 2}], into="rows")

    def shown():
        return json.loads(fedcat("backup", "show", backups, "--json", must=False).stdout or "{}").get("version")

    need(within(30, lambda: shown() == version()), "no backup was taken")
    os.rename(volume, WORK + "/volume")
    write("mount", "") if CONTROL else os.mkdir(volume)
    move("rows")
    moved = version()
    create("id:long", "log", table="shop.other")
    need(within(30, lambda: json.loads(fedcat("clock", "--json").stdout)["horizon"] >= moved), "the horizon did not move")
    fedcat("collector", T, "--once", must=False)
    catalog_down()
    catalog("5s", "--restore", WORK + "/volume/backups", name="restored")
    check = fedcat("backup", "check", must=False)
    found = answer(f"SELECT id FROM {T} ORDER BY id")
    return verdict(
        check.returncode == 0 and found == [[1], [2]],
        "the volume's newest backup to be whole",
        f"exit code {check.returncode}, and {str(found)[:150]}",
    )


run(case)
