#!/usr/bin/env python3
"""A float column is remapped through the API to a field in which doubles are published. That should be refused, but they are rounded.
Cause: the catalog reads no record, and only publishers and the command look for such values. The control uses the command."""

import json

from rig import CONTROL, avro, fedcat, record, register, run, sql, table, topic


def case():
    schema = record(id="long", v="float", w="double")
    t = table({"id": "long", "v": "float"}, topic([register(schema) + avro(schema, {"id": 1, "v": 1, "w": 2**24 + 1})]))
    fedcat("publisher", t, "--once")
    if CONTROL:
        fedcat("schema", "remap-column", t, "v", "log", "w", must=False)
    else:
        shown = json.loads(fedcat("table", "show", t, "--json").stdout)
        edit = {"op": "remap", "column": "v", "source": "log", "field": "w"}
        alter = {"type": "alter", "table": t, "schema_id": shown["schema"]["id"], "edits": [edit]}
        fedcat("commit", "-f", "-", stdin=json.dumps({"author": "test", "changes": [alter]}), must=False)
    return "the value", [[1]], sql(f"SELECT v::BIGINT AS v FROM {t}")


run(case)
