#!/usr/bin/env python3
"""A table follows an owner that commits every two seconds. A DELETE of one of the table's own rows takes eight seconds to work out.
Each followed snapshot counts as a change of the schema, so the DELETE starts again each time, and fails after about 90 s with
schema_changed.
Nobody changed a column. In the control the owner is quiet. Breaks P93 (an edit reads one cut and is one commit).
Cause: LakeFollower.replace commits an AttachSource, which raises the schema's id, and Editor.commit wants that id unchanged.
"""

import threading

import pyarrow as pa
from lake import append, follow, iceberg
from rig import CONTROL, run, sql, table, until


def case():
    owner = iceberg({"id": pa.int64()})
    append(owner, (1,))
    t = table({"id": "long"})
    assert sql(f"INSERT INTO {t} VALUES (8), (9)") == [[2]]
    follow(t, owner)
    append(owner, (1,))
    assert until(lambda: sql(f"SELECT count(*) FROM {t}"), [[4]], 90) == [[4]], "the pool does not follow"
    done = threading.Event()

    def keep_committing():
        while not CONTROL and not done.wait(2):
            append(owner, (1,))

    writer = threading.Thread(target=keep_committing, daemon=True)
    writer.start()
    # The pause stands for the scan of a large table.
    deleted = sql(f"DELETE FROM {t} WHERE id = 9 AND (SELECT count(x) FROM (SELECT sleep_ms(8000) AS x)) = 0")
    done.set()
    writer.join()
    return "the count of deleted rows", [[1]], deleted


run(case)
