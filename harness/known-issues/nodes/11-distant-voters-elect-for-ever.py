#!/usr/bin/env python3
"""Three sound, idle voters whose round trips take 150 ms, half the default election timeout, elect again and again and save next to nothing.

With the argument 'control', election_timeout_ms is 1000. ROUND_TRIPS_MS=60,100 tries other distances, in turn.
"""
import os, queue, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath('harness/known-issues/nodes/lib'))
from cluster import *

WATCH_S, MOST_ELECTIONS = 20, 3
one_way_s = 0


def pump(self, source, sink, is_reply):
    under_way = queue.SimpleQueue()

    def deliver():
        try:
            while (item := under_way.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
        except OSError:
            pass
        self.close(source)
        self.close(sink)
    threading.Thread(target=deliver, daemon=True).start()
    try:
        while data := source.recv(1 << 16):
            under_way.put((time.monotonic() + one_way_s, data))
    except OSError:
        pass
    under_way.put((0, b''))


Proxy.pump = pump


def scenario(folder):
    global one_way_s
    pairs = [(a, b) for a in range(3) for b in range(3) if a != b]
    c = Cluster(folder, 6300, heap='256m', proxied=pairs, **({'election_timeout_ms': 1000} if is_control() else {})).start_all()
    need(c.create(0, 'a.t'), 'a commit failed')
    term = lambda: max(c.status(i)['term'] for i in range(3))
    for round_trip_ms in map(int, os.environ.get('ROUND_TRIPS_MS', '150').split(',')):
        one_way_s = round_trip_ms / 2000
        time.sleep(3)
        before, end, codes = term(), time.time() + WATCH_S, []
        while time.time() < end:
            change = dict(type='create_table', table='a.t' + uuid.uuid4().hex[:8], columns=[dict(name='c', type='long')])
            codes.append(c.call(len(codes) % 3, 'POST', '/v1/commits', dict(author='test', changes=[change]))[0])
        elections = term() - before
        line = f'at round trips of {round_trip_ms} ms the voters went through {elections} terms in {WATCH_S} s, and {codes.count(200)} of {len(codes)} commits were answered as saved'
        say(line)
    return BUG if elections > MOST_ELECTIONS else CORRECT, line


run(scenario)
