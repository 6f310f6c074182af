#!/usr/bin/env python3
"""A sole voter reboots without term/vote. It says nothing, and leads in a term below its log's. Its witness then stops following the log,
so a disk that goes back later is not noticed. With the argument 'control', the file stays."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath('harness/known-issues/nodes/lib'))
from cluster import *


def scenario(folder):
    c = Cluster(folder, 7970, voters=1, heap='256m').start_all()
    for k in range(4):
        c.kill(0)
        c.start_all()
    need(c.create(0, 'a.t'), 'a commit failed')
    c.snapshot(0)
    term = c.status(0)['term']
    c.reboot(0)
    if not is_control():
        os.remove(c.data(0) + '/term/vote')
    c.start(0)
    if not until(lambda: c.exit_status(0) is not None or c.is_ready(0), 30) or c.exit_status(0) is not None:
        return CORRECT, 'it noticed the missing file'
    say('the term was', term, 'and is', c.status(0)['term'])
    c.kill(0)
    shutil.copytree(c.data(0), folder + '/old')
    c.start_all()
    saved = c.create(0, 'a.saved')
    need(saved, 'a commit failed')
    c.kill(0)
    shutil.rmtree(c.data(0))
    os.rename(folder + '/old', c.data(0))
    c.start(0)
    if not c.ready(0, within=20):
        need(c.status(0), 'it did not start')
        return CORRECT, 'it noticed the old disk, and waits for ' + str(c.status(0).get('waiting_for'))[:90]
    return BUG, f"with its witness intact, it serves version {c.call(0, 'GET', '/v1/clock')[1]['version']}, where {saved['receipt']['version']} was saved"


run(scenario)
