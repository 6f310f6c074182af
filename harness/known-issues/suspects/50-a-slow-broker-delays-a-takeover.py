#!/usr/bin/env python3
"""A pool dies, and its Kafka broker takes 60 ms for each request. New events show much later than --claim-ttl. Cause: a publisher makes
about 300 requests, one after another, to join its log. The control's broker answers at once."""

import socket
import threading
import time

from broker import Broker
from common import CONTROL, Cluster, T, bug, definition, files, fine, log_of, stop, wait_until

PORT, PROXY, CLAIM_TTL_S, DELAY_S = 2410, 2412, 10, 0.06
delay = [0.0]


def pump(source, target, is_request):
    try:
        while data := source.recv(1 << 20):
            time.sleep(delay[0] * is_request)
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def proxy(server):
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        for ends in (near, far, True), (far, near, False):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=ends, daemon=True).start()


def published():
    return cluster.patiently("GET", "/v1/cut?table=" + T)[1]["tables"][0]["sources"][0]["bounds"]["end"][0]


threading.Thread(target=proxy, args=[socket.create_server(("127.0.0.1", PROXY))], daemon=True).start()
cluster, broker = Cluster("catalog", 2400), Broker(PORT, "orders", advertised=PROXY)
cluster.commit(definition(T, "", broker.log("orders"), files()))
broker.produce("orders")
first = cluster.spawn("first", "workers")
wait_until(published, 120, "the first events")
cluster.spawn("second", "workers")
wait_until(lambda: "runs the workers" in log_of("second"), 120, "the second pool")
stop(first)
died, delay[0] = time.time(), 0 if CONTROL else DELAY_S
time.sleep(1)
before = published()
wait_until(lambda: published() > before, 300, "new events")
took = time.time() - died
(bug if took > 2 * CLAIM_TTL_S else fine)(f"new events showed after {took:.0f} s")
