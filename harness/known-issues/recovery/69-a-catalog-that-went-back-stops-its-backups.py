#!/usr/bin/env python3
"""A sole voter with a backup_dir comes back with an older disk. It then takes no backup for as long as the disk is old, and reports no
failure. New
commits are in no backup, and a restore from the directory takes a backup of the abandoned history. Later backups push out those that
had the
forgotten commits.
Breaks P172.
Cause: AutomaticBackups.backUpIfDue waits until the catalog's clock has passed that in the newest file's name, and BackupDirectory
orders and deletes
by that clock. Neither notices a backup of its own cluster that is ahead of the catalog, which proves that it went back.
"""

import json
import re
import time
import urllib.request

from rig import ENV, TRIGGER, at, copy_disk, create, down, fedcat, put_disk_back, run, until, up


def case():
    down()
    fedcat("cluster", "up", "--dir", at("first"), "--backup-dir", at("backups"))
    up()

    def tables():
        return json.loads(fedcat("backup", "show", at("backups"), "--json", must=False).stdout or "{}").get("tables")

    def make(name):
        return create("log", table="shop." + name, log={"location": at(name)})

    copy_disk()
    time.sleep(35)
    make("forgotten")
    until(lambda: tables() == 1)
    try:
        put_disk_back() if TRIGGER else (down(), up())
        make("a")
        make("b")
    except RuntimeError:
        assert TRIGGER
        return True, "a backup or a refusal", "a refusal"
    wanted = 2 if TRIGGER else 3
    time.sleep(6)  # More than the retention.
    found = tables()
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(ENV["FEDCAT_URL"] + "/metrics").read().decode()
    failing = float(re.search(r"^fedcat_backups_failing\S* (\S+)", metrics, re.M).group(1))
    return (
        found == wanted or failing > 0,
        f"{wanted} tables in the newest backup, or a failure",
        f"{found}, and fedcat_backups_failing {failing:.0f}",
    )


run(case)
