#!/usr/bin/env python3
"""3e28f9b0 maps a column to the plain key `json_text(note)`, and a record that has only the key `note` reads as null there.
After the upgrade, the same column shows that other key's value as JSON.
Cause: `LogField.parse` goes by the text alone, and a field does not record the format level at which it was set.
"""

import json

from rig import CONTROL, main, release


def test(rig):
    earlier = release("3e28f9b0") + "/bin/fedcat"
    rig.up(program=earlier)
    mapping = {"note": "note", "other": "text(note)" if CONTROL else "json_text(note)"}
    log = {"name": "log", "kind": "log", "lanes": 1, "location": rig.place("shop.orders") + "/log", "mapping": mapping}
    table = {"table": "shop.orders", "columns": [{"name": name, "type": "string"} for name in mapping], "sources": [log]}
    rig.run("table", "create", "-f", "-", input=json.dumps(table), program=earlier)
    rig.ingest("shop.orders", [{"note": "x"}], program=earlier)
    before = rig.sql("SELECT other FROM shop.orders", program=earlier)
    rig.run("cluster", "start-node", "n1", "--dir", rig.cluster)
    rig.run("clock", "--timeout", "60s")
    after = rig.sql("SELECT other FROM shop.orders")
    return before != after, f"Expected {before}, as before the upgrade; got {after}."


main(test, 23720)
