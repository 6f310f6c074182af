#!/usr/bin/env python3
"""A file store is relocated and takes a load. The voter's disk goes back to before that, and a column is added later.
Collectors and loads then go on at the old location, and nothing reports the forgotten rows. The control adds no column.
Breaks P183. Cause: Notice.wasSavedAfter goes by the id of the schema.
"""

from rig import TRIGGER, T, copy_disk, create, fedcat, go_on, load, put_disk_back, relocate_files, run, works


def case():
    create("files")
    load([1])
    copy_disk()
    relocate_files()
    load([2])
    put_disk_back()
    go_on(claims=3)
    if TRIGGER:
        fedcat("schema", "add-column", T, "note", "string")
    passed = works("collector", T, "--once")
    return not passed, "the collector to fail", "that it passed" if passed else "that"


run(case)
