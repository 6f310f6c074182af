#!/usr/bin/env python3
"""A row of a keyed table with order_by is deleted, and `fedcat purge --wait` completes.
The row's value in the order column is still in a file of graves. The purge says so, but offers no way to erase it.
Breaks P98. Cause: a grave holds its row's order.
"""

import glob
import os

from rig import CONTROL, WORK, T, catalog, create, fedcat, need, run, sql, verdict


def case():
    catalog("2s")
    value = 19840229123456
    create("id:long seen:long", "files", upsert={} if CONTROL else {"order_by": ["seen"]})
    sql(f"INSERT INTO {T} VALUES (1, 1), (2, {value}), (3, {9 * value})")
    sql(f"DELETE FROM {T} WHERE id = 2")
    purge = fedcat("purge", T, "--wait", must=False)
    need(purge.returncode in (0, 8), purge.stderr)
    paths = filter(os.path.isfile, glob.glob(WORK + "/stores/**/*", recursive=True))
    left = [os.path.basename(path) for path in paths if value.to_bytes(8, "big") in open(path, "rb").read()]
    return verdict(not left, "no file with the value", left)


run(case)
