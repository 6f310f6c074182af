#!/usr/bin/env python3
"""A column has an Avro field's later name, and a gateway offers only schemas' ids. Earlier records should wait, but read as null.
Cause: a route that is not offered is taken for a subject without other versions. In the control the versions are offered."""

import json

from rig import CONTROL, avro, error_of, fedcat, record, register, registry, run, sql, table, topic


def case():
    before, after = record(id="long", weight="long"), record(id="long", kg="long")
    after["fields"][1]["aliases"] = ["weight"]
    log = topic([register(before) + avro(before, {"id": 1, "weight": 80})])
    for number, schema in enumerate([before, after], 1):
        path = f"/subjects/{log['location'].split('/')[-1]}-value/versions/{number}"
        registry()[path] = (200, {"schema": json.dumps(schema)}) if CONTROL else (404, b"no such route")
    t = table({"id": "long", "kg": "long"}, log)
    done = fedcat("publisher", t, "--once", must=False)
    found = error_of(done) if done.returncode else sql(f"SELECT * FROM {t}")
    return "the rows", [[1, 80]], [[1, 80]] if "versions of the subject" in found else found


run(case)
