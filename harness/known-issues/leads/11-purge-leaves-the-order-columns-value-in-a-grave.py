#!/usr/bin/env python3
"""A row of a keyed table with order_by is deleted, and `fedcat purge --wait` succeeds.
The row's value in the order column is still in a file of graves, in plain bytes. The purge names only "the hashes" of keys.
Breaks P98 (promise 13.4), as far as the report says what stays.
Cause: a grave holds its row's order, and Leftovers.report does not say so.
"""

import glob
import os

from rig import CONTROL, WORK, T, catalog, create, fedcat, run, sql, verdict


def case():
    catalog("2s")
    value = 19840229123456
    create("id:long seen:long", "files", upsert={} if CONTROL else {"order_by": ["seen"]})
    sql(f"INSERT INTO {T} VALUES (1, 1), (2, {value}), (3, {9 * value})")
    sql(f"DELETE FROM {T} WHERE id = 2")
    report = fedcat("purge", T, "--wait").stdout
    paths = filter(os.path.isfile, glob.glob(WORK + "/stores/**/*", recursive=True))
    left = [os.path.basename(path) for path in paths if value.to_bytes(8, "big") in open(path, "rb").read()]
    return verdict(not left or "order" in report, "no file with the value, or a report that names the order", left)


run(case)
