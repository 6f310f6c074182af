#!/usr/bin/env python3
"""A table's files have 8,000 rows with a text of 100 kB. A file of 330 kB in its inbox corrects a number in each. The pool, with a heap
of 512 MiB, ends with OutOfMemoryError. The file stays, so the next pool ends too, with all its other tables.
Breaks P88, by which the file is applied or rejected, and P68.
Cause: KeyedRows.of gathers all whole rows through KeyScan.rowsOf before RowChanges.Builder counts any against its limit.
In the control the texts have 1 kB.
"""

import os

from rig import CONTROL, JAVA, WORK, T, catalog, create, fedcat, lines, need, run, start, verdict, within, write

ROWS = 8_000


def case():
    import pyarrow
    import pyarrow.parquet

    catalog()
    create("id:long n:long text:string", "rows", "files")
    os.makedirs(WORK + "/input")
    for first in range(0, ROWS, 200):
        ids = range(first, first + 200)
        texts = [str(id).ljust(1_000 if CONTROL else 100_000) for id in ids]
        pyarrow.parquet.write_table(pyarrow.table(dict(id=ids, text=texts)), f"{WORK}/input/{first}.parquet")
    fedcat("load", T, WORK + "/input", FEDCAT_JAVA_OPTS=JAVA + " -Xmx2g")
    os.makedirs(f"{WORK}/inbox/{T}")
    waiting = write(f"inbox/{T}/1.jsonl", lines({"key": {"id": id}, "set": {"n": 1}} for id in range(ROWS)))
    ends = []
    while len(ends) < 2 and os.path.exists(waiting):
        pool = start("workers", "--inbox", WORK + "/inbox", "--claim-ttl", "3s")
        need(
            within(120, lambda: pool.poll() is not None or not os.path.exists(waiting)),
            "the pool neither ended nor took the file: " + pool.output()[-600:],
        )
        ends += [pool.output().strip().splitlines()[-1]] if pool.poll() is not None else []
    return verdict(not ends, "the file to be applied or rejected", f"{len(ends)} pools that ended: {ends}")


run(case)
