#!/usr/bin/env python3
"""Tables of two catalogs read one log. Its holds and its roster are put back from before the second table joined.
The first table's collector then trims records that only the log has for the second, whose queries fail from then on.
Breaks P52. It is the first case in docs/stores.md#lost-holds.
Cause: the permit to trim comes back with the old holds, so Holds.unheld believes them.
"""

from rig import TRIGGER, T, at, copy, create, fedcat, go_on, ids, ingest, move, put_back, run, up, works


def case():
    create("log", "files")
    ingest([1])
    for board in ("holds", "roster"):
        copy(at("log/" + board), at("old-" + board))
    up("second")
    create("log")
    ingest([2, 3])
    assert ids() == [1, 2, 3]
    for board in ("holds", "roster") if TRIGGER else ():
        put_back(at("old-" + board), at("log/" + board))
    up()
    fedcat("publisher", T, "--once")
    move()
    go_on()
    works("collector", T, "--once")
    up("second")
    shown = ids()
    return shown == [1, 2, 3], "[1, 2, 3] in the second table", shown


run(case)
