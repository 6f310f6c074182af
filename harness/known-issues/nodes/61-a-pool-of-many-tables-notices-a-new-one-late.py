#!/usr/bin/env python3
"""A pool matches 200,000 tables. A new one waits over ten seconds for its workers.

Cause: only a listing shows a new table, and the pool rests ten times as long as that takes. The control has 9,000 tables, and no rest.
"""

import os
import subprocess
import time

from cluster import BUG, CORRECT, FEDCAT, Cluster, need, run, until


def scenario(folder):
    def seconds_until_taken(namespace):
        files = dict(name="files", kind="files", location=f"{folder}/{namespace}")
        table = dict(type="create_table", table=namespace + ".t", columns=[dict(name="id", type="long")], sources=[files])
        need(c.write(0, "/v1/commits", dict(author="test", changes=[table])), "a commit failed")
        began = time.time()
        need(until(lambda: "'pool'" in str(c.call(0, "GET", "/v1/tables?namespace=" + namespace)), 300), "no pool took the table")
        return time.time() - began

    c = Cluster(folder, 6650, voters=1, heap="1500m").start_all()
    for i in range(9 if os.environ.get("CONTROL") else 200):
        need(c.create(0, *(f"idle{i}.t{k}" for k in range(1000))), "a commit failed")
    env = dict(os.environ, FEDCAT_URL="http://127.0.0.1:6650", FEDCAT_JAVA_OPTS="-Xmx512m -XX:ActiveProcessorCount=2")
    pool = subprocess.Popen([FEDCAT, "workers"], env=env)
    try:
        seconds_until_taken("shop")
        waited = seconds_until_taken("store")
    finally:
        pool.kill()
    return BUG if waited > 10 else CORRECT, f"a new table had no pool for {waited:.0f} s"


run(scenario)
