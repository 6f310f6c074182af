#!/usr/bin/env python3
"""A column is dropped, and another is added under its name. A producer had written a record for the old column that was not yet
published, and it goes on sending the key, as tables.md allows. Both records show the dropped column's values in the new column, and
the hand-off stores them. If the new column has another type, they stop the lane or are set aside.
Breaks P116, and "its key is its name, or <name>_<id> if another column has had that key" (stores.md#added-columns, tables.md).
Cause: MappingEditor.logField avoids only the keys that columns have now. In the control the old column is renamed, and so keeps its key.
"""

from rig import CONTROL, T, catalog, create, fedcat, move, run, sql, verdict
from topic import broker, produce, topic


def case():
    broker()
    catalog()
    create("id:long note:string", topic(), "files")
    produce([{"id": 1, "note": "old"}])
    fedcat("publisher", T, "--once")
    produce([{"id": 2, "note": "old"}])
    fedcat("schema", *(["rename-column", T, "note", "former"] if CONTROL else ["drop-column", T, "note"]))
    added = fedcat("schema", "add-column", T, "note", "string")
    produce([{"id": 3, "note": "old"}])
    fedcat("publisher", T, "--once")
    query = f"SELECT note FROM {T} ORDER BY id"
    shown = sql(query)
    move()
    moved = sql(query)
    said = " ".join((added.stdout + added.stderr).split())
    return verdict(shown == moved == [[None]] * 3, "three nulls", f"{shown}, and {moved} after the hand-off. The command said: {said}")


run(case)
