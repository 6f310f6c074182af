#!/usr/bin/env python3
"""Three voters get a processor only now and then, as on a crowded machine. They elect again and again, though none has failed.

Signals starve them, so the machine stays idle. With the argument 'control', their election timeout is longer than any pause.
"""
import os, random, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), 'lib'))
from cluster import *

FAMINE_S = 20
# What 'torture --scenario outage' allows.
MOST_ELECTIONS = 3


def starve(process, chance, end):
    while time.time() < end:
        process.send_signal(signal.SIGSTOP)
        time.sleep(chance.uniform(0, 0.6))
        process.send_signal(signal.SIGCONT)
        time.sleep(chance.uniform(0.1, 0.4))


def scenario(folder):
    c = Cluster(folder, 6250, heap='256m', **({'election_timeout_ms': 10000} if is_control() else {})).start_all()
    need(c.create(0, 'a.t'), 'a commit failed')
    before = c.status(c.leader())['term']
    end = time.time() + FAMINE_S
    famines = [threading.Thread(target=starve, args=(process, random.Random(i), end)) for i, process in c.processes.items()]
    for famine in famines:
        famine.start()
    for famine in famines:
        famine.join()
    need(c.create(0, 'a.more'), 'the cluster did not recover')
    elections = c.status(c.leader())['term'] - before
    return BUG if elections > MOST_ELECTIONS else CORRECT, f'the voters went through {elections} terms in {FAMINE_S} s'


run(scenario)
