#!/usr/bin/env python3
"""A Python commit that begins during a short outage gets an id that is already too old. The README's retry loop ends `forgotten`.

It takes a catalog whose clock has passed 15 minutes. A restore gives one at once. With the argument 'control', the job has read the clock
just before the outage.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path[:0] = [os.path.abspath('harness/known-issues/nodes/lib'), os.path.abspath('python')]
from cluster import *
import fedcat


def scenario(folder):
    c = Cluster(folder, 7940, voters=1, heap='256m').start_all()
    url = f'http://127.0.0.1:{c.base}'
    need(c.create(0, 'a.t'), 'a commit failed')
    with open(folder + '/backup', 'wb') as file:
        file.write(c.call(0, 'GET', '/v1/backup')[1])
    c.kill(0)
    shutil.rmtree(c.data(0))
    c.id += 'b'
    c.configure(0)
    need(subprocess.run([FEDCAT, 'backup', 'restore', folder + '/backup', '--config', c.config(0)], capture_output=True).returncode == 0, 'no restore')
    c.start_all()

    catalog = fedcat.Client(url)
    catalog.cut('a.t')
    if is_control():
        catalog.new_request_id()
    c.kill(0)
    change = dict(type='create_table', table='a.new', columns=[dict(name='c', type='long')])
    outcome = catalog.commit(change)
    say('during the outage:', outcome)
    need(isinstance(outcome, fedcat.Unknown), 'the outcome is known')
    c.start_all()
    give_up_at = time.monotonic() + 60
    while isinstance(outcome, fedcat.Unknown) and not outcome.forgotten and time.monotonic() < give_up_at:
        time.sleep(1)
        outcome = catalog.commit(change, request_id=outcome.request_id)
    say('afterwards:', outcome)
    if isinstance(outcome, fedcat.Saved):
        return CORRECT, 'the retry was saved'
    need(outcome.forgotten, 'the catalog did not come back')
    return BUG, 'an id was forgotten seconds after the client had made it, and before it was first sent'


run(scenario)
