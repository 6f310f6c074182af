#!/usr/bin/env python3
"""A table holds only whole seconds. Through the front, Flink answers `WHERE opens = TIME '01:02:03.5'` with the row of 01:02:03.
Cause: Flink takes the column for a TIME(0) and cuts the constant, which the front never sees. The control asks for 01:02:04.
"""

import subprocess

from rig import CONTROL, ROOT, SMALL, built, create, ingest, judge, spawn, start_catalog, start_front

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
wanted = "01:02:04" if CONTROL else "01:02:03.5"
create("t.calls", {"id": "long", "opens": "time"})
ingest("t.calls", [{"id": 2, "opens": "01:02:03"}])
got = flink(f"SELECT id FROM front.t.calls WHERE opens = TIME '{wanted}'")
judge("Flink's ids", [], got.split())
