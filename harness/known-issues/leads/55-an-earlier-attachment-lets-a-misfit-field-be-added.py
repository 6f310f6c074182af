#!/usr/bin/env python3
"""A release below format level 15 attaches a table. Through the API, a struct then gains a field that the owner has in another type,
and queries of that struct fail. Cause: the catalog reads no file, and that snapshot has no notes of the owner's inner types.
In the control this release attaches it, and the change is refused."""

import json
from contextlib import nullcontext

import pyarrow as pa
from earlier import release
from fedcat import Client
from pyiceberg.catalog.sql import SqlCatalog
from rig import CONTROL, ENV, WORK, T, answer, catalog, catalog_down, create, fedcat, run, verdict


def case():
    lake = SqlCatalog("lake", uri=f"sqlite:///{WORK}/lake.db", warehouse=f"file://{WORK}/lake")
    lake.create_namespace("n")
    rows = pa.Table.from_pylist([{"id": 1, "item": {"sku": "A1", "size": 42}}])
    owner = lake.create_table("n.t", rows.schema)
    owner.append(rows)
    with nullcontext() if CONTROL else release("b23ec63d"):
        catalog()
        create("id:long", "files")
        fedcat("schema", "add-column", T, "item", "struct<sku: string>")
        fedcat("table", "attach-iceberg", T, owner.metadata_location)
        catalog_down()
    fedcat("cluster", "up", "--dir", WORK + "/cluster")
    # Level 18 would ask for this table to be attached again, since its pages have no checksums.
    fedcat("cluster", "upgrade", "--to", 17)
    schema = json.loads(fedcat("cut", T, "--json").stdout)["tables"][0]["schema"]["id"]
    edit = {"op": "widen", "column": "item", "type": "struct<sku: string, size: string>"}
    print(Client(ENV["FEDCAT_URL"]).commit({"type": "alter", "table": T, "schema_id": schema, "edits": [edit]}))
    found = answer(f"SELECT item.sku FROM {T}")
    return verdict(found == [["A1"]], "A1", found)


run(case)
