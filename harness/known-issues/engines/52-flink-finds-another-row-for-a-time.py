#!/usr/bin/env python3
"""Through the front, Flink answers `WHERE opens = TIME '01:02:03.5'` with the row of 01:02:03, and misses the right one. It does so on
a plain Iceberg
table too, but the front does not refuse it, and no page names it.
Breaks P146.
Cause: Flink takes the column for a TIME(0), and the filter's constant loses its fraction. MisreadValues counts only times that are
finer than
milliseconds.
In the control, the time is 01:02:04.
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
ingest("t.calls", [{"id": 1, "opens": wanted}, {"id": 2, "opens": "01:02:03"}])
got = flink(f"SELECT id FROM front.t.calls WHERE opens = TIME '{wanted}'")
judge("Flink's ids, unless it is refused", "1", "1" if "fedcat refuses Flink" in got and not CONTROL else got)
