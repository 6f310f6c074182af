#!/usr/bin/env python3
"""A job corrects one row again and again with 'fedcat correct'. The same user runs a DELETE of another row with 'fedcat sql', whose scan
takes 22 s (sleep_ms stands for a large table). It runs again and again, and fails after over a minute with range_corrected.
Breaks P96: "it runs again, and corrections and other statements wait meanwhile" (changing-rows.md).
Cause: EditRules.requireTurn lets a correction pass the edit claim if both claims have one holder's name, and every command of one
operating system user, on any machine, is "USER (cli)". In the control the job runs under another user's name.
"""

import threading

from rig import CONTROL, ENV, T, catalog, create, fedcat, ingest, need, run, sql, verdict, within


def case():
    catalog()
    create("id:long n:long", "rows", "files")
    ingest([{"id": 1, "n": 0}, {"id": 2, "n": 22_000}], into="rows")
    over, saved = threading.Event(), []
    options = ENV["FEDCAT_JAVA_OPTS"] + (" -Duser.name=another" if CONTROL else "")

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
        f"{done.returncode} and {left}, beside {sum(saved)} corrections. {done.stderr.strip()[-300:]}",
    )


run(case)
