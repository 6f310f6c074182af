#!/usr/bin/env python3
"""A column that read one key of an Avro map is dropped. Under new_fields: add the whole map then gets a column, with that key.
Cause: the catalog keeps only digests of dropped paths, which do not tell what they lay in. The control's known_fields has the path."""

from rig import CONTROL, avro, fedcat, record, register, run, sql, table, topic


def case():
    schema = record(id="long", tags={"type": "map", "values": "string"})
    log = topic([register(schema) + avro(schema, {"id": 1, "tags": {"email": "secret"}})])
    setting = {"mapping": {"email": "tags.email"}, "new_fields": "add", "known_fields": ["tags.email"] if CONTROL else []}
    t = table({"id": "long", "email": "string"}, {**log, **setting})
    fedcat("schema", "drop-column", t, "email")
    fedcat("publisher", t, "--once")
    return "the rows", [[1]], sql(f"SELECT * FROM {t}")


run(case)
