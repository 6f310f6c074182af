#!/usr/bin/env python3
"""The leader pauses for a quarter of a second now and then, as the JVM does with a million tables. Each pause costs an election.

Cause: followers half forget a pause in 3.5 s. In the control, a follower pauses instead.
"""

import os
import signal
import time

from cluster import BUG, CORRECT, Cluster, need, run, say


def scenario(folder):
    c = Cluster(folder, 6610, heap="256m").start_all()
    elections = 0
    for pause in range(3):
        time.sleep(20)
        leader = c.leader()
        term = c.status(leader)["term"]
        paused = c.processes[(leader + 1) % 3 if os.environ.get("CONTROL") else leader]
        paused.send_signal(signal.SIGSTOP)
        time.sleep(0.25)
        paused.send_signal(signal.SIGCONT)
        began = time.time()
        need(c.create(leader, f"a.t{pause}"), "a commit failed")
        say(f"The next commit took {time.time() - began:.2f} s")
        elections += c.status(c.leader())["term"] > term
    return BUG if elections > 1 else CORRECT, f"{elections} of 3 equal pauses brought an election"


run(scenario)
