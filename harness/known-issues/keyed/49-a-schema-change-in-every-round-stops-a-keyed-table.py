#!/usr/bin/env python3
"""A keyed table's column is renamed ten times a second, while 90,000 records wait. It publishes none of them until that ends.
Cause: `Resolver` drops a round if the schema has changed since its cut. The control renames nothing.
Another keyed table with as many records shows how long a publish takes on this machine."""

import contextlib
import threading

from rig import CONTROL, alter, call, main, until

RECORDS, WATCH_S, PATIENCE_S = 90_000, 15, 240


def published(table):
    with contextlib.suppress(OSError):  # A busy node may turn a request away.
        return call(f"/v1/cut?table={table.name}")["tables"][0]["sources"][0]["bounds"]["end"][0]


def rename(table, ended):
    while not ended.wait(0.1):
        with contextlib.suppress(OSError):
            name = call(f"/v1/tables/{table.name}/cut")["schema"]["columns"][1]["name"]
            alter(table, {"op": "rename", "column": name, "to": "that" if name == "this" else "this"})


def case(rig):
    kafka, ended, tables = rig.kafka(), threading.Event(), []
    for name in ("changing", "steady"):
        tables.append(rig.create(name, {"id": "long", "this": "int"}, {}, location=kafka.topic(name)))
        kafka.send(name, *[(str(key), {"id": key}) for key in range(RECORDS)])
    changing, steady = tables
    if not CONTROL:
        threading.Thread(target=rename, args=(changing, ended), daemon=True).start()
    for table in tables:
        rig.spawn(table.name, ["bin/fedcat", "publisher", table.name], env=rig.env("768m"))
    until(lambda: published(steady), "the steady table published nothing", PATIENCE_S)
    meanwhile = "none"
    with contextlib.suppress(TimeoutError):
        until(lambda: published(changing), "the changing table published nothing", PATIENCE_S if CONTROL else WATCH_S)
        meanwhile = "some"
    ended.set()
    until(lambda: published(changing), "the table published nothing after the changes had ended", PATIENCE_S)
    return "the published records to be", "some", meanwhile


# A leader sets 4 MiB aside for each change of a schema, until it has measured its heap again.
main(case, heap="2g")
