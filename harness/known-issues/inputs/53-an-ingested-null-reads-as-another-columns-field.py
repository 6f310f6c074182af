#!/usr/bin/env python3
"""A log has a struct `route`, and a column `origin` that is mapped to route.origin. A row with a route and an explicit null origin is
ingested. From the
log, its origin reads as the struct's field. From the row store, it reads as null.
Breaks P83 and P130 (what `sql` prints is read back).
Cause: JsonRecords.encode leaves out the key of a null if its field is a plain path, so the reader follows the path into the other column.
In the control, the route has no origin either.
"""

import json

from rig import CONTROL, fedcat, run, sql


def case():
    t = "inputs.calls"
    fedcat(
        "table",
        "create",
        "-f",
        "-",
        stdin=json.dumps(
            {
                "table": t,
                "columns": [{"name": "route", "type": "struct<origin: string>"}, {"name": "origin", "type": "string"}],
                "sources": [
                    {"name": "log", "kind": "log", "lanes": 1, "location": "log", "mapping": {"origin": "route.origin"}},
                    {"name": "rows", "kind": "rows", "lanes": 1, "location": "rows"},
                ],
            }
        ),
    )
    for source in ("log", "rows"):
        fedcat("ingest", t, "--source", source, stdin=json.dumps({"route": {"origin": None if CONTROL else "Busan"}, "origin": None}))
    return "the origins", [[None], [None]], sql(f"SELECT origin FROM {t} ORDER BY 1")


run(case)
