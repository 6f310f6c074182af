#!/usr/bin/env python3
"""A key of a keyed table with order_by is deleted by a statement. After a backup it is inserted again, with the order that it had.
After the restore the
row is in 'missing'. The guide's ingest succeeds, but the row does not come back, and the guide's discard then gives up its last copy in
the stores.
Breaks P37, P180 and recovery.md#later-rows.
Cause: An INSERT may revive a key whatever its order, but the way back is an ingest, whose record loses to the remembered delete
(Resolution.loses).
Exporter.sortByKey does not look at the graves, and the ingest does not say that a record changed nothing.
"""

import json

from rig import TRIGGER, T, at, backup, fedcat, ids, ingest, restore, run, source, sql, works


def case():
    fedcat(
        "table",
        "create",
        "-f",
        "-",
        stdin=json.dumps(
            {
                "table": T,
                "upsert": {"order_by": ["n"]},
                "sources": [source("log"), source("files")],
                "columns": [{"name": "id", "type": "long", "key": True}, {"name": "n", "type": "long"}],
            }
        ),
    )
    ingest([{"id": 1, "n": 5}, {"id": 2, "n": 5}])
    sql(f"DELETE FROM {T} WHERE id = 2")
    backup()
    sql(f"INSERT INTO {T} VALUES (2, {5 if TRIGGER else 6})")
    assert ids() == [1, 2]
    restore()
    fedcat("backup", "check")
    counts = json.loads(fedcat("backup", "export", T, at("later"), "--json").stdout)
    assert counts["rows"] == 1
    is_told = counts["missing"] == 0 or not works("ingest", T, at("later/missing"))
    found = ids()
    return found == [1, 2] or is_told, "[1, 2], or to be told that an ingest cannot bring the row back", found


run(case)
