#!/usr/bin/env python3
"""A schema editor adds a column every few seconds. A DELETE whose scan takes 12 s (sleep_ms stands for a large table) names none of them.
It runs again and again, holds up all other statements and corrections meanwhile, and fails after over a minute with schema_changed.
Breaks P96, "a statement runs again if its rows or schema changed", and the brief's "movers, schema editors and correctors write at once".
Cause: Editor.commit and EditRules.apply require the very schema that was read, and the edit claim keeps no schema change waiting.
"""

import itertools
import threading

from rig import CONTROL, T, catalog, create, fedcat, ingest, need, run, sql, verdict, within


def case():
    catalog()
    create("id:long n:long", "rows", "files")
    ingest([{"id": 1, "n": 0}, {"id": 2, "n": 12_000}], into="rows")
    over, saved = threading.Event(), []

    def alter():
        for number in itertools.count():
            saved.append(fedcat("schema", "add-column", T, f"c{number}", "long", must=False).returncode == 0)
            if CONTROL or over.wait(2):
                return

    job = threading.Thread(target=alter, daemon=True)
    job.start()
    need(within(60, lambda: any(saved)), "no column was added")
    done = fedcat("sql", "--local", f"DELETE FROM {T} WHERE id = 2 AND sleep_ms(n) IS NULL", must=False, timeout=240)
    over.set()
    job.join()
    left = sql(f"SELECT id FROM {T} ORDER BY id")
    return verdict(
        done.returncode == 0 and left == [[1]],
        "exit code 0 and the row 1 alone",
        f"{done.returncode} and {left}, beside {sum(saved)} added columns. {done.stderr.strip()[-300:]}",
    )


run(case)
