#!/usr/bin/env python3
"""An ingest without --id fails after 50,000 rows. One of them is corrected in place. Another input has that row, and writes it again.
Cause: inputs are compared with the rows as the table has them now, and with only 512 as they were. The control corrects nothing."""

import json

from rig import CONTROL, fedcat, refused, run, sql, write


def case():
    t = "inputs.calls"
    columns = [{"name": "id", "type": "long", "key": True}, {"name": "port", "type": "string"}]
    sources = [{"name": "rows", "kind": "rows", "lanes": 1, "location": "rows"}]
    fedcat("table", "create", "-f", "-", stdin=json.dumps({"table": t, "columns": columns, "sources": sources}))
    assert refused("ingest", t, write("all.csv", "id\n" + "".join(f"{i}\n" for i in range(50_000)) + "x\n"))
    if not CONTROL:
        fedcat("correct", t, "--key", "id=77", "--set", "port=Aden")
    refused("ingest", t, write("one.csv", "id\n77\n"))
    return "the count of doubled rows", 0, sql(f"SELECT count(*) - count(DISTINCT id) FROM {t}")[0][0]


run(case)
