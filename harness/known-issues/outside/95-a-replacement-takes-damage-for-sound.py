#!/usr/bin/env python3
"""A bit flips in an attached file. The operator, who does not know, moves on to the owner's next snapshot with --replace.
Queries then give the other value, though the catalog had the sound file's checksum. The control does not move on."""

import pyarrow as pa
from lake import append, iceberg
from rig import CONTROL, fedcat, run, sql, table


def case():
    owner = iceberg({"id": pa.int64(), "port": pa.string()}, **{"write.parquet.compression-codec": "uncompressed"})
    append(owner, (1, "Aden"), (2, "Santos"), (3, "Vigo"))
    t = table({"id": "long", "port": "string"})
    fedcat("table", "attach-iceberg", t, owner.metadata_location)
    query = f"SELECT port FROM {t} WHERE id = 2"
    assert sql(query) == [["Santos"]]
    with open(next(iter(owner.scan().plan_files())).file.file_path.removeprefix("file://"), "r+b") as file:
        file.seek(file.read().index(b"Santos"))
        file.write(b"R")
    append(owner, (4, "Busan"))
    if not CONTROL:
        print(fedcat("table", "attach-iceberg", t, owner.metadata_location, "--replace", "--accept-other-rows", must=False))
    found = sql(query)
    return "the value, unless the query fails,", [["Santos"]], [["Santos"]] if isinstance(found, str) else found


run(case)
