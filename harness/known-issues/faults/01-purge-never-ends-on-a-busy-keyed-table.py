#!/usr/bin/env python3
"""A keyed table has 300,000 rows in its files, and its topic goes on getting 20 updates a second. One row is deleted.
'fedcat purge', without --wait, should do what it can now and exit (P99). It rewrites the same file again and again, and never ends.
Each copy stays for the retention, so the store fills meanwhile. CONTROL=1 stops the updates first.
Cause: Purge.round drains a Folder with DeadShare.ANY, which goes by the newest cut's dead rows and not by the purge's own.
"""

import glob
import json
import os
import random
import threading
import time

from rig import CONTROL, main, until, within

ROWS = 300_000


def case(rig):
    rig.kafka()
    rig.catalog()
    log = dict(location=rig.topic("orders"), lanes=1, move=dict(to="files", leave="0s", every="5s"))
    rig.create("shop.orders", dict(id="long", note="string"), dict(log=log, files=dict(location=rig.dir + "/files")), upsert={})
    producer = rig.producer()

    def send(key):
        return producer.produce("orders", key=str(key), value=json.dumps(dict(id=key, note=f"{random.random()}")))

    for key in range(ROWS):
        send(key)
        if key % 50_000 == 0:
            producer.flush()
    producer.flush()
    rig.service("pool", "workers")
    until(lambda: rig.bounds("shop.orders")["log"]["start"] == [ROWS], "the rows did not move")

    def update():
        while not CONTROL:
            send(random.randrange(1, ROWS))
            producer.poll(0)
            time.sleep(0.05)

    threading.Thread(target=update, daemon=True).start()
    rig.run("sql", "DELETE FROM shop.orders WHERE id = 0")

    def megabytes():
        return sum(map(os.path.getsize, glob.glob(rig.dir + "/files/fedcat/*/data/*.parquet"))) >> 20

    before, purge = megabytes(), rig.service("purge", "purge", "shop.orders")
    if within(90, lambda: purge.child.poll() is not None):
        return purge.child.returncode in (0, 3, 6), f"Expected purge to exit with 0, 3 or 6; got {purge.child.returncode}."
    purge.stop()
    return (
        False,
        f"Expected purge without --wait to exit; it still ran after 90 s, and the data files had grown from {before} to {megabytes()} MB.",
    )


main(case)
