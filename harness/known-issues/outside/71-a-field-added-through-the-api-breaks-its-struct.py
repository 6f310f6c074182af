#!/usr/bin/env python3
"""A commit through the API adds an inner field that the attached table has in a wider type. Every query of the struct then fails.
Cause: only `fedcat schema add-field` tries the attached files first, since the catalog opens no store. The control's field is a new one."""

import http.client
import json

import pyarrow as pa
from lake import append, iceberg
from rig import CONTROL, ENV, fedcat, run, sql, table


def call(path, body=None):
    node = http.client.HTTPConnection(ENV["FEDCAT_URL"].removeprefix("http://"))
    node.request("POST" if body else "GET", path, body and json.dumps(body), {"Content-Type": "application/json", "Fedcat-Level": "14"})
    return json.load(node.getresponse())


def case():
    owner = iceberg([("id", pa.int64()), ("item", pa.struct([("sku", pa.string()), ("size", pa.int64())]))])
    append(owner, (1, {"sku": "A1", "size": 42}))
    t = table({"id": "long", "item": "struct<sku: string>"})
    fedcat("table", "attach-iceberg", t, owner.metadata_location)
    edit = {"op": "widen", "column": "item", "type": f"struct<sku: string, {'pieces' if CONTROL else 'size'}: int>"}
    change = {"type": "alter", "table": t, "schema_id": call("/v1/cut?table=" + t)["tables"][0]["schema"]["id"], "edits": [edit]}
    outcome = call("/v1/commits", {"author": "test", "changes": [change]})["outcome"]
    assert outcome == "saved" or not CONTROL
    return "the rows", [[1, "A1"]], sql(f"SELECT id, item.sku FROM {t}")


run(case)
