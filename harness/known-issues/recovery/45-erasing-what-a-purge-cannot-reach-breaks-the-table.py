#!/usr/bin/env python3
"""A file store is relocated, and a row is deleted and purged. The guide to purges then says to erase "the metadata and cache at a
relocated store's former location". Once that is done, every query fails: the snapshot still names a manifest there.

Promise: docs/changing-rows.md, 'out of reach', which contradicts docs/stores.md.
Cause: NextSnapshot.scrubbed rewrites only the manifests with deleted entries. FormerLocation.requireThere also needs that metadata, so
later purges and exports fail, and the collector frees no file there.
"""

import shutil

from rig import TRIGGER, T, create, fedcat, files, ids, load, relocate_files, run, sql, works


def case():
    create("log", "files")
    load(range(1, 5001))
    fedcat("folder", T, "--once")
    load([9001, 9002])
    fedcat("folder", T, "--once", "--file-mib", 0)
    relocate_files()
    sql(f"DELETE FROM {T} WHERE id = 9001")
    fedcat("purge", T, "--wait")
    if TRIGGER:
        for directory in files("metadata") | files("cache"):
            shutil.rmtree(directory)
    shown = ids()
    got = len(shown) if isinstance(shown, list) else shown, works("purge", T, "--wait")
    return got == (5001, True), "5001 rows, and that a purge succeeds", got


run(case)
