#!/usr/bin/env python3
"""A tenant who may only READ another tenant's table (for a moment) stops the trimming of its log for good. It copies the log's identity from
the cut into a table of its own, and publishes one position there. CONTROL=1 uses a random identity."""
import glob, os, sys, uuid
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath('harness/known-issues/security/lib'))
from up import *
def test(w):
    w.victim('finance.pay')
    grant = dict(to='mallory', privilege='read', scope='finance.pay')
    assert w.call('POST', '/v1/access', dict(add_grants=[grant]))[0] == 200
    def identity():
        source = w.call('GET', '/v1/cut?table=finance.pay', who='mallory')[1]['tables'][0]['sources'][0]
        return json.dumps(source).partition('"identity": "')[2].partition('"')[0]
    known = until(identity, 30); assert known
    assert w.call('POST', '/v1/access', dict(remove_grants=[grant]))[0] == 200
    claimed = str(uuid.uuid4()) if os.environ.get('CONTROL') else known
    r = w.commit('mallory', w.definition('evil.t', sources=[dict(name='log', kind='log', lanes=1, location='/nowhere', identity=claimed)])); assert r[0] == 200, r
    token = w.call('POST', '/v1/claims', dict(table='evil.t', source='log', kind='write', holder='m', ttl_ms=60000, force=True), 'mallory')[1]['receipt']['claim']['token']
    r = w.commit('mallory', dict(type='publish', table='evil.t', source='log', token=token, identity=claimed, ranges=[{'lane': 0, 'from': 0, 'to': 1, 'revision': 1}])); assert r[0] == 200, r
    def holding(text): return [p for p in glob.glob(w.place('finance.pay') + '/log/**', recursive=True) if os.path.isfile(p) and text in open(p, 'rb').read()]
    for n, note in enumerate(('OLDROWS', 'later', 'latest')):
        assert w.fedcat('ingest', 'finance.pay', who='fin', stdin=json.dumps(dict(id=100 + n, note=note)))[0] == 0
        assert n or holding(b'OLDROWS')
    trimmed = until(lambda: not holding(b'OLDROWS'), 130)
    health = w.call('GET', '/v1/health?namespace=finance', who='fin')[1]['tables'][0]
    assert health['sources'][1].get('rows') == 6, health
    return (0, 'the moved records left the log') if trimmed else (1, f"130 s after they moved, with a retention of 5 s, the records are still in the log; {health['status']}: {health.get('problems')}")
if __name__ == '__main__': run(test, options=('--nodes', '1', '--retention', '5s'))
