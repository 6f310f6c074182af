#!/usr/bin/env python3
"""A log takes confirmed rows after a backup, and the backup is restored. Before a publisher has run, as the guide has it for a store
that has moved, the
log is relocated to a copy that lacks those rows. The command succeeds. The rows never show, the export is empty, and the discard says
that nothing is
kept.
Breaks P56 and P179.
Cause: RelocationCheck.require reads only the published range of a log. It compares neither the two logs' ends nor their keep marks, and
wasSalvaged
leaves logs out. So any record that is not yet published stays behind.
"""

from rig import TRIGGER, T, at, backup, copy, create, export, fedcat, ids, ingest, restore, run, works


def case():
    create("log", "files")
    ingest([1])
    backup()
    if TRIGGER:
        copy(at("log"), at("new-log"))
    ingest([2, 3])
    restore()
    fedcat("backup", "check")
    if not TRIGGER:
        copy(at("log"), at("new-log"))
    relocated = works("table", "relocate", T, "log", at("new-log"))
    assert relocated or TRIGGER
    fedcat("publisher", T, "--once")
    found = ids()
    return (
        found == [1, 2, 3],
        [1, 2, 3],
        f"{found} and the export {export()}, after a relocation that was {'saved' if relocated else 'refused'}",
    )


run(case)
