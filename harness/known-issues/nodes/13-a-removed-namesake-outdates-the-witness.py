#!/usr/bin/env python3
"""A voter is removed, and a new one takes its name on another host (other ports, its own witness_dir). The removed one is started once
more, and stopped. Later two processes are killed, and the new voter is started again. Disks and witnesses are intact, so 9.2 has it serve.

Arguments: 'control' (the removed voter is not started again), 'reboot' (its host has rebooted), 'renamed' (the new voter is n3).
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath('harness/known-issues/nodes/lib'))
from cluster import *


def scenario(folder):
    c = Cluster(folder, 6300, heap='256m').start_all()
    need(c.create(0, 'a.t'), 'a commit failed')
    new = f"{'n3' if 'renamed' in sys.argv else 'n2'}@127.0.0.1:{c.base + 3}:{c.base + 13}"
    need(until(lambda: c.call(0, 'DELETE', '/v1/voters/n2')[0] == 200, 20), 'the removal failed')
    c.reboot(2) if 'reboot' in sys.argv else c.kill(2)
    peers = [c.member(0), c.member(1), new]
    c.configure(3, member=new, peers=peers)
    c.start(3)
    need(until(lambda: c.status(3), 30), 'the new voter did not start')
    need(until(lambda: c.call(0, 'PUT', '/v1/voters/' + new, timeout=40)[0] == 200, 60), 'the add failed')
    for i in 0, 1:
        c.configure(i, peers=peers)
    if 'control' not in sys.argv:
        c.start(2)
        need(until(lambda: c.status(2), 30), 'the removed voter did not start')
        time.sleep(2)
        say('the removed voter:', c.status(2).get('role'), [line[line.index('Open,'):] for line in c.log(2).splitlines() if 'Open,' in line][1:])
        c.kill(2)
    need(c.create(3, 'a.u') and c.ready(0, 1, 3), 'a commit failed')
    time.sleep(3)
    say('the new voter:', [line[line.index('Open,'):] for line in c.log(3).splitlines() if 'Open,' in line])
    c.kill(0, 3)
    c.start(3)
    if c.create(1, 'a.v', within=20):
        return CORRECT, 'the majority serves'
    return BUG, f"two of three voters run, with their disks and witnesses, and serve nothing. The new one waits for: {c.status(3).get('waiting_for')}"


run(scenario)
