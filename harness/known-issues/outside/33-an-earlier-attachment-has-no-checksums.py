#!/usr/bin/env python3
"""A bit flips in a file of a snapshot without checksums, as every earlier release attached it. Queries give the other value.
Cause: only the follower of a small lake takes them afterwards. Here --no-checksums makes the same attachment."""

import pyarrow as pa
from lake import append, iceberg
from rig import CONTROL, fedcat, run, sql, table


def case():
    owner = iceberg({"id": pa.int64(), "port": pa.string()}, **{"write.parquet.compression-codec": "uncompressed"})
    append(owner, (1, "Aden"), (2, "Santos"), (3, "Vigo"))
    t = table({"id": "long", "port": "string"})
    fedcat("table", "attach-iceberg", t, owner.metadata_location, "--no-checksums")
    query = f"SELECT port FROM {t} WHERE id = 2"
    assert sql(query) == [["Santos"]]
    if not CONTROL:
        with open(next(iter(owner.scan().plan_files())).file.file_path.removeprefix("file://"), "r+b") as file:
            file.seek(file.read().index(b"Santos"))
            file.write(b"R")
    found = sql(query)
    return "the value, unless the query fails,", [["Santos"]], [["Santos"]] if isinstance(found, str) else found


run(case)
