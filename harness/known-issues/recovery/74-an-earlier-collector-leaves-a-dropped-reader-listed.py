#!/usr/bin/env python3
"""Two tables share a local log. One is dropped, and a collector of b23ec63d frees it, as while the pools are upgraded or after a rollback.
From then on this release does not trim the log, until an operator runs 'table trim'.
Breaks promises 5.7 and 12.1. In the control this release frees the table. A regression of the fix of recovery/25.
Cause: the earlier release ends the hold, but knows nothing of the entry in Readers. Doubts.forgottenReader takes the holds for old ones.
"""

import subprocess

from rig import ENV, TRIGGER, T, create, fedcat, go_on, ingest, move, run


def release(commit):
    return subprocess.check_output(["harness/upgrade/release", commit], text=True).strip()


def case():
    create("log", "files")
    create("log", table="shop.other")
    ingest([1])
    fedcat("publisher", "shop.other", "--once")
    move()
    fedcat("table", "drop", "shop.other")
    go_on()
    root = release("b23ec63d") if TRIGGER else "."
    env = {name: value for name, value in ENV.items() if name != "FEDCAT_BUILD_DIR" or not TRIGGER}
    subprocess.run([f"{root}/bin/fedcat", "collector", "shop.other", "--once"], env=env, check=True)
    said = fedcat("collector", T, "--once").said
    return "withheld" not in said, "that the log is trimmed", f"'{said}'"


run(case)
