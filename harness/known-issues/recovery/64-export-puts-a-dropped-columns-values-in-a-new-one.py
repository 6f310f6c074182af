#!/usr/bin/env python3
"""A column is dropped, and one of the same name is added, which is null in every row. The snapshot's file is lost and the table
salvaged. The export
writes the dropped values under the new column, the guide's ingest takes them without a word, and queries show them again.
Breaks P116, P180 and recovery.md#later-rows, by which the ingest stops and names a lost column.
Cause: ExportColumns.placeOf matches an unmapped field of a file to a present column by name. That is meant for columns that a restore
lost, but is
also done for one that this catalog dropped.
"""

import json
import os

from rig import TRIGGER, T, at, create, fedcat, files, load, run, sql, works


def case():
    create("log", "files")
    load([1, 2])
    fedcat("folder", T, "--once")
    added = "v" if TRIGGER else "w"
    fedcat("schema", "drop-column", T, "v")
    fedcat("schema", "add-column", T, added, "string")

    def values():
        return sql(f"SELECT {added} FROM {T} WHERE {added} IS NOT NULL ORDER BY id")

    assert values() == []
    for snapshot in files("metadata/*.metadata.json"):
        os.remove(snapshot)
    fedcat("salvage", T, "--accept-loss")
    assert json.loads(fedcat("backup", "export", T, at("later"), "--json").stdout)["missing"] == 2
    works("ingest", T, at("later/missing"))
    found = values()
    return found == [], "no value in the added column", found


run(case)
