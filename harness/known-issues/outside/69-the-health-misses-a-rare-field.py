#!/usr/bin/env python3
"""The first of 30,000 records has a key that no column reads. The health should name it, but does not, so its value is lost in silence.
Cause: a pool looks only at the newest 10,000, and keeps its findings in memory. In the control the last record has the key."""

import json

from rig import CONTROL, fedcat, run, start, table, topic, until


def case():
    rare = 29_999 if CONTROL else 0
    t = table({"id": "long"}, topic([json.dumps({"id": i, **({"coupon": 1} if i == rare else {})}) for i in range(30_000)]))
    fedcat("publisher", t, "--once")
    start("bin/fedcat", "workers")
    return "the key's being named", True, until(lambda: "coupon" in fedcat("table", "health", must=False).stdout, True)


run(case)
