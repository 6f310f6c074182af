#!/usr/bin/env python3
"""One of a dead file's two copies is lost. No worker writes it again, and `fedcat verify` does not say so."""

import glob
import os

from rig import CONTROL, WORK, T, catalog, create, fedcat, run, sql, verdict


def twins():
    return glob.glob(WORK + "/stores/**/*.dead.twin", recursive=True)


def case():
    catalog()
    create("id:long", "files")
    sql(f"INSERT INTO {T} FROM range(100)")
    sql(f"DELETE FROM {T} WHERE id = 2")
    if not CONTROL:
        os.remove(*twins())
    fedcat("folder", T, "--once")
    fedcat("collector", T, "--once")
    verified = fedcat("verify", T, must=False)
    return verdict(bool(twins()) or ".dead" in verified.stdout + verified.stderr, "a second copy, or a report", f"{len(twins())} twins")


run(case)
