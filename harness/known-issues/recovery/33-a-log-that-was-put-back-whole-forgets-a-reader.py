#!/usr/bin/env python3
"""Tables of two catalogs read one log. Its whole directory is put back from before the second table joined, with the same records.
The first table's collector then trims records that only the log has for the second, whose queries fail from then on. Breaks P52.
Cause: nothing that the collector can read names the second table.
"""

from rig import TRIGGER, T, at, copy, create, fedcat, go_on, ids, ingest, move, put_back, run, up, works


def case():
    create("log", "files")
    ingest([1])
    copy(at("log"), at("old-log"))
    up("second")
    create("log")
    fedcat("publisher", T, "--once")
    assert ids() == [1]
    if TRIGGER:
        put_back(at("old-log"), at("log"))
    up()
    move()
    go_on()
    works("collector", T, "--once")
    up("second")
    shown = ids()
    return shown == [1], "[1] in the second table", shown


run(case)
