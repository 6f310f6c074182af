#!/usr/bin/env python3
"""After a backup, a column is added, a row is ingested into the row store, and a correction sets that column to null. After the
restore, the export's
'missing' has the value that was corrected away. The confirmed version is in no directory, and the discard does not count it.
Breaks P180.
Cause: ExportColumns.valuesOf leaves out the nulls of fields that the table does not map, as for any later column or dropped table. The
older version
then covers the newer (RowCopy.covers), and takes its place in Comparison.distinct.
"""

import json

from rig import TRIGGER, T, at, backup, create, export, fedcat, ingest, restore, run, sql


def case():
    create("rows", "files")
    ingest([1], into="rows")
    backup()
    fedcat("schema", "add-column", T, "note", "string")
    ingest([{"id": 2, "note": "wrong"}], into="rows")
    right = None if TRIGGER else "right"
    with open(at("correction.jsonl"), "w") as out:
        print(json.dumps({"key": {"id": 2}, "set": {"note": right}}), file=out)
    fedcat("correct", T, out.name)
    assert sql(f"SELECT note FROM {T} WHERE id = 2") == [(right,)]
    restore()
    fedcat("backup", "check")
    # A row store's lost column is exported as 'c' and its id.
    found = [(id, by_name or by_id) for id, by_name, by_id in export("id", "note", "c3")["missing"]]
    return found == [(2, right)], f"{[(2, right)]} in 'missing'", found


run(case)
