#!/usr/bin/env python3
"""Another user's job corrects one row again and again. A DELETE of another row has a scan of 35 s (sleep_ms stands for a slow store).
It runs again under the edit claim, gives that claim up after 30 s as if it hung, and in the end fails with range_corrected.
Breaks P96: "it runs again, and corrections and other statements wait meanwhile" (changing-rows.md).
Cause: a thread that waits for its query shows StallWatch no progress. In the control the scan takes 22 s.
"""

import threading

from rig import CONTROL, ENV, T, catalog, create, fedcat, ingest, need, run, sql, verdict, within


def case():
    catalog()
    create("id:long n:long", "rows", "files")
    ingest([{"id": 1, "n": 0}, {"id": 2, "n": 22_000 if CONTROL else 35_000}], into="rows")
    over, saved = threading.Event(), []
    options = ENV["FEDCAT_JAVA_OPTS"] + " -Duser.name=another"

    def correct():
        while not over.is_set():
            saved.append(fedcat("correct", T, "--key", "id=1", "--set", "n=0", must=False, FEDCAT_JAVA_OPTS=options).returncode == 0)

    job = threading.Thread(target=correct, daemon=True)
    job.start()
    need(within(60, lambda: any(saved)), "no correction was saved")
    done = fedcat("sql", "--local", f"DELETE FROM {T} WHERE id = 2 AND sleep_ms(n) IS NULL", must=False, timeout=240)
    over.set()
    job.join()
    left = sql(f"SELECT id FROM {T} ORDER BY id")
    return verdict(
        done.returncode == 0 and left == [[1]],
        "exit code 0 and the row 1 alone",
        f"{done.returncode} and {left}, beside {sum(saved)} corrections. {' '.join(done.stderr.split())[-400:]}",
    )


run(case)
