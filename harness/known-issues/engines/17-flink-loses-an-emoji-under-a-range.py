#!/usr/bin/env python3
"""Through the front, Flink loses a character above U+FFFF under a filter that compares it with one from U+E000 to U+FFFF.
Cause: Flink compares Java's strings by their UTF-16 units, also with no table at all. The control compares with an ASCII letter."""

import subprocess

from rig import CONTROL, ROOT, SMALL, WORK, built, create, ingest, judge, spawn, start_catalog, start_front

start_catalog()
front = start_front()
create("t.words", {"id": "long", "s": "string"})
ingest("t.words", [{"id": 1, "s": "a"}, {"id": 2, "s": "\uff22"}, {"id": 3, "s": "\U0001f600"}])
jars = built("harness/iceberg-flink/target/class-path.txt").read_text().strip()
job = ["--add-opens=java.base/java.util=ALL-UNNAMED", "-cp", jars, ROOT / "cli/src/test/resources/FlinkSqlLines.java"]
flink = spawn("flink", "java", "-Xmx1g", *SMALL, *job, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, encoding="utf-8")


def ask(text):
    print(text, file=flink.stdin, flush=True)
    answer = flink.stdout.readline()
    assert answer and not answer.startswith("error"), answer or (WORK / "flink.log").read_text()[-2000:]
    return sorted(answer.strip().replace(" ", "").split(";"))


ask(f"CREATE CATALOG front WITH ('type' = 'iceberg', 'catalog-type' = 'rest', 'cache-enabled' = 'false', 'uri' = '{front}')")
bound = "b" if CONTROL else "\uff21"
judge("the ids above the bound", ["2", "3"], ask(f"SELECT id FROM front.t.words WHERE s > '{bound}'"))
