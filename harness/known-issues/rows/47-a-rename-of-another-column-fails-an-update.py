#!/usr/bin/env python3
"""A column is renamed, or dropped, just as an UPDATE of another column begins. The UPDATE fails with DuckDB's binder error, about a column
that it never named. The renames here go on for 20 s only to make that moment certain.
Breaks P96: "a statement runs again if its rows or schema changed".
Cause: Statements.planChange writes its query for one cut's schema, and runs it on the next. It compares the two only if the query succeeds.
"""

import json
import threading
import time
import urllib.request

from rig import CONTROL, URL, T, catalog, create, fedcat, ingest, run, verdict

HEADERS = {"Fedcat-Level": "13", "Content-Type": "application/json"}


def rename_until(over, pause):
    """Renames the last column again and again, as a schema editor on the API would."""
    while not over.wait(pause):
        schema = json.load(urllib.request.urlopen(urllib.request.Request(f"{URL}/v1/cut?table={T}", headers=HEADERS)))["tables"][0][
            "schema"
        ]
        edit = dict(op="rename", column=schema["columns"][-1]["name"], to="c%d" % schema["id"])
        commit = dict(author="editor", changes=[dict(type="alter", table=T, schema_id=schema["id"], edits=[edit])])
        urllib.request.urlopen(urllib.request.Request(URL + "/v1/commits", json.dumps(commit).encode(), HEADERS)).read()


def case():
    catalog()
    create("id:long n:long other:long", "rows", "files")
    ingest([{"id": 1, "n": 0}], into="rows")
    over = threading.Event()
    threading.Timer(1 if CONTROL else 20, over.set).start()
    threading.Thread(target=rename_until, args=(over, 0.02)).start()
    if CONTROL:
        time.sleep(2)
    done = fedcat("sql", "--local", f"UPDATE {T} SET n = 1", must=False)
    over.set()
    return verdict(done.returncode == 0, "exit code 0", f"{done.returncode}. {' '.join(done.stderr.split())[:200]}")


run(case)
