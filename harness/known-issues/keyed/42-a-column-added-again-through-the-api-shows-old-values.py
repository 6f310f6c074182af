#!/usr/bin/env python3
"""A column that Debezium feeds is dropped and added again through the API, while a change from before the drop is not published.
That change shows the dropped value in it. Cause: a mark hides only published records, and the catalog cannot see the log.
In the control, `schema add-column` adds it."""

import json
import os
import urllib.request
import uuid

from rig import CONTROL, envelope, main


def call(path, body=None, headers={}):
    request = urllib.request.Request(os.environ["FEDCAT_URL"] + path, body and json.dumps(body).encode(), {"Fedcat-Level": "16", **headers})
    return json.load(urllib.request.urlopen(request))


def alter(table, edit):
    schema = call(f"/v1/tables/{table.name}/cut")["schema"]["id"]
    change = {"type": "alter", "table": table.name, "schema_id": schema, "edits": [edit]}
    headers = {"Idempotency-Key": f"{call('/v1/clock')['clock_ms']}-{uuid.uuid4().hex}", "Content-Type": "application/json"}
    call("/v1/commits", {"author": "test", "changes": [change]}, headers)


def case(rig):
    table = rig.create_for_envelopes()
    rig.kafka().send("orders", envelope("c", 5, 1, "dropped"))
    alter(table, {"op": "drop", "column": "status"})
    if CONTROL:
        rig.run("schema", "add-column", table.name, "status", "string")
    else:
        alter(table, {"op": "add", "column": "status", "type": "string"})
    table.publish()
    return "the rows", [(1, None)], table.rows("id, status")


main(case)
