#!/usr/bin/env python3
"""PyIceberg writes a table with the codec lz4, or brotli. It is attached, and `fedcat sql` reads it. fedcat's connector for Trino fails
on both as if
they were damaged, and the plugin for Spark on Brotli. The connector also fails on whole numbers in BYTE_STREAM_SPLIT.
Breaks P122 (in every reader) and P126 (other writers' files are converted or refused).
Cause: TableScan.wholeFileOf gives each flat file to the engine's own decoder, without a look at its codecs and encodings.
In the control, the codec is zstd.
"""

import pyarrow
from rig import CONTROL, Spark, Trino, create, fedcat, judge, plain_table, sql, start_catalog

start_catalog()
trino, spark, answers = Trino(), Spark(), {}
for codec in ("lz4", "brotli"):
    owner = plain_table(codec, pyarrow.table({"id": [1]}))
    with owner.transaction() as change:
        change.set_properties({"write.parquet.compression-codec": "zstd" if CONTROL else codec})
    owner.append(pyarrow.table({"id": [2]}))
    create(f"t.{codec}", {"id": "long"})
    fedcat("table", "attach-iceberg", f"t.{codec}", owner.metadata_location)
    assert sql(f"SELECT sum(id) FROM t.{codec}") == [["3"]]
    for name, engine in (("Trino", trino), ("Spark", spark)):
        answers[name, codec] = engine(f"SELECT sum(id) FROM fedcat.t.{codec}")
judge("the sums", dict.fromkeys(answers, [["3"]]), answers)
