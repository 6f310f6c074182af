#!/usr/bin/env python3
"""'bad-records --move-to' of 30b91500 moves a record that this release has set aside, and succeeds. From then on the collector frees
nothing of the table and 'bad-records' fails, since they take the file for lost. Only a salvage with --accept-loss ends that.

Promise: docs/upgrading.md, "Old clients go on working. What they would misread is refused".
Cause: the earlier client leaves the file's receipt behind (IcebergBadRecords.lost), and no format level guards receipts.
"""

import subprocess

from rig import ENV, TRIGGER, T, at, create, fedcat, ingest, run, works


def release(commit):
    return subprocess.check_output(["harness/upgrade/release", commit], text=True).strip()


def case():
    create("log", "files", log={"bad_records": "set_aside"})
    create("log", table="shop.producer", columns="id:string v:string")
    ingest([{"id": "no number", "v": "a"}], table="shop.producer")
    fedcat("publisher", T, "--once")
    root = release("30b91500") if TRIGGER else "."
    env = {name: value for name, value in ENV.items() if name != "FEDCAT_BUILD_DIR" or not TRIGGER}
    subprocess.run([f"{root}/bin/fedcat", "bad-records", T, "--move-to", at("bad.jsonl")], env=env, check=True)
    got = works("collector", T, "--once"), works("bad-records", T)
    return all(got), "that the collector and bad-records succeed", got


run(case)
