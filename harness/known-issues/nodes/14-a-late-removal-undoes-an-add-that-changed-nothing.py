#!/usr/bin/env python3
"""A removal that names its listing, as the command's does, goes to a paused node and is given up. The operator keeps the voter after all,
and `fedcat voter add` confirms that. When the paused node goes on, its copy removes the voter.

Arguments: 'control' (the removal is repeated elsewhere before the add, so the voters do change), 'plain' (no as_of).
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath('harness/known-issues/nodes/lib'))
from cluster import *


def scenario(folder):
    c = Cluster(folder, 6350, heap='256m')
    c.configure(3, replica=True)
    c.start(3)
    c.start_all()
    need(c.ready(3) and c.create(3, 'a.t'), 'a commit failed')
    leader = c.leader()
    target = next(i for i in (2, 1) if i != leader)

    def fedcat(*words):
        done = subprocess.run([FEDCAT, *words], env=dict(os.environ, FEDCAT_URL=f'http://127.0.0.1:{c.base}'), capture_output=True, text=True, timeout=90)
        say('fedcat', *words, ': exit', done.returncode, ' '.join((done.stdout + done.stderr).split()))
        need(done.returncode == 0, 'a command failed')

    def listing(node=0):
        reply = until(lambda: (r := c.call(node, 'GET', '/v1/voters'))[0] == 200 and r, 30)
        need(reply, 'no list of voters')
        return reply[1]

    def voters():
        return sorted(voter.split('@')[0] for voter in listing()['voters'])

    path = f'/v1/voters/n{target}' + ('' if 'plain' in sys.argv else f"?as_of={listing(3)['as_of']}")
    c.processes[3].send_signal(signal.SIGSTOP)
    say('DELETE', path, 'at the paused n3:', c.call(3, 'DELETE', path, timeout=3))
    if 'control' in sys.argv:
        fedcat('voter', 'remove', f'n{target}')
    c.reboot(target)
    shutil.rmtree(c.data(target))
    c.start(target)
    need(until(lambda: c.status(target), 60), 'the voter did not start')
    fedcat('voter', 'add', c.member(target))
    confirmed = voters()
    say('voters:', confirmed, '- no command is running, and no connection is open')
    c.processes[3].send_signal(signal.SIGCONT)
    if not until(lambda: voters() != confirmed, 6, 0.5):
        return CORRECT, f'the voters are still {confirmed}'
    return BUG, f'{confirmed} became {voters()} after the last command had ended'


run(scenario)
