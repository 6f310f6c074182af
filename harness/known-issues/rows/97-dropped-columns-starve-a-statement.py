#!/usr/bin/env python3
"""A schema editor drops another column every few seconds, for over a minute. A DELETE whose scan takes 32 s names none of them.
It runs again and again, and fails with schema_changed. Widenings and remaps do the same. The control drops one column.
Cause: LaterSchema carries a statement only over added and renamed columns, and the edit claim keeps no schema change waiting.
"""

import itertools
import threading

from rig import CONTROL, T, catalog, create, fedcat, ingest, need, run, sql, verdict, within


def case():
    catalog()
    create("id:long n:long " + " ".join(f"c{number}:long" for number in range(100)), "rows", "files")
    ingest([{"id": 1, "n": 0}, {"id": 2, "n": 32_000}], into="rows")
    over, saved = threading.Event(), []

    def alter():
        for number in itertools.count():
            saved.append(fedcat("schema", "drop-column", T, f"c{number}", must=False).returncode == 0)
            if CONTROL or over.wait(2):
                return

    job = threading.Thread(target=alter, daemon=True)
    job.start()
    need(within(60, lambda: any(saved)), "no column was dropped")
    done = fedcat("sql", "--local", f"DELETE FROM {T} WHERE id = 2 AND sleep_ms(n) IS NULL", must=False, timeout=240)
    over.set()
    job.join()
    left = sql(f"SELECT id FROM {T} ORDER BY id")
    return verdict(
        done.returncode == 0 and left == [[1]],
        "exit code 0 and the row 1 alone",
        f"{done.returncode} and {left}, beside {sum(saved)} dropped columns. {done.stderr.strip()[-300:]}",
    )


run(case)
