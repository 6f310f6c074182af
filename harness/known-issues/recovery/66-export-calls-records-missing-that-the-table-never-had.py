#!/usr/bin/env python3
"""A table reads a log from a start above 0, and later detaches it with --discard. A data file is lost and the table salvaged. The
export's 'missing' has
the records from below the start, which the table never had, and the discarded ones. The guide's ingest adds them all.
Breaks P180.
Cause: KeptReader.readFormerLog reads a departed log of a salvaged table from position 0 to its present end, and not the range that the
table handed
off. For a present log, readPresent does use that range.
"""

import os

from rig import TRIGGER, T, create, export, fedcat, files, ingest, move, run


def case():
    create("log", table="shop.earlier")
    ingest([1, 2], table="shop.earlier")
    create("log", "files", log={"start": [2]})
    ingest([3])
    move()
    ingest([4])
    fedcat("pin", "take", "keep-the-log", "--ttl", "5m")  # As the usual retention would.
    if TRIGGER:
        fedcat("table", "detach", T, "log", "--discard")
    for file in files():
        os.remove(file)
    fedcat("salvage", T, "--accept-loss")
    found = export()["missing"]
    return found == [3], "only the lost row [3] in 'missing'", found


run(case)
