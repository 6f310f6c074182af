#!/usr/bin/env python3
"""Through the front, Flink reads a time with microseconds inside an attached struct, and gives milliseconds. The promised refusal does
not come.
Breaks P146.
Cause: probably that of engines/07, and not traced further: MisreadValues.in looks for the table's inner id in a file that has the owner's.
In the control, the row is in the table's own log, and Flink is refused.
"""

import datetime
import subprocess

import pyarrow
from rig import CONTROL, ROOT, SMALL, built, create, fedcat, ingest, judge, plain_table, spawn, start_catalog, start_front

start_catalog()
job = spawn(
    "flink",
    "java",
    "-Xmx1500m",
    *SMALL,
    "--add-opens=java.base/java.util=ALL-UNNAMED",
    "-cp",
    built("harness/iceberg-flink/target/class-path.txt").read_text().strip(),
    ROOT / "cli/src/test/resources/FlinkSqlLines.java",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
)


def flink(text):
    print(text, file=job.stdin, flush=True)
    return job.stdout.readline().strip()


assert (
    flink(f"CREATE CATALOG front WITH ('type'='iceberg', 'catalog-type'='rest', 'cache-enabled'='false', 'uri'='{start_front()}')") == "OK"
)
create("t.calls", {"id": "long", "berth": "struct<opens: time>"})
if CONTROL:
    ingest("t.calls", [{"id": 1, "berth": {"opens": "01:02:03.456789"}}])
else:
    owner = plain_table("calls", pyarrow.table({"id": [1], "berth": [{"opens": datetime.time(1, 2, 3, 456789)}]}))
    fedcat("table", "attach-iceberg", "t.calls", owner.metadata_location)
right, got = "1,+I[01:02:03.456789]", flink("SELECT * FROM front.t.calls")
judge("Flink's row, unless it is refused", right, right if "fedcat refuses Flink" in got else got)
