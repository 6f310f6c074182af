#!/usr/bin/env python3
"""A secured node runs for a twentieth of the time, and gets 500 new clients a second. One that is connected waits for seconds.
Cause: new connections are limited by their number, not by the time that their handshakes take. The control has two a second."""

import asyncio
import http.client
import multiprocessing
import os
import signal
import time

from common import CONTROL, Cluster, T, bug, definition, fine, log

SECONDS = 20
cluster = Cluster("catalog", 2320, secured=True)
cluster.commit(definition(T, "", log()))
reader = http.client.HTTPSConnection("127.0.0.1", 2320, timeout=120, context=cluster.tls)
end = time.time() + SECONDS


def seconds_for_a_cut():
    began = time.time()
    reader.request("GET", f"/v1/tables/{T}/cut", headers={"Authorization": "Bearer " + cluster.secrets["operator"]})
    reader.getresponse().read()
    return time.time() - began


async def shake_hands(after):
    await asyncio.sleep(after)
    _, writer = await asyncio.wait_for(asyncio.open_connection("127.0.0.1", 2320, ssl=cluster.tls), 2)
    writer.close()


async def crowd(rate):
    await asyncio.gather(*(shake_hands(i / rate) for i in range(SECONDS * rate)), return_exceptions=True)


def starve(pid):
    while time.time() < end:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.095)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.005)


for _ in range(100):
    seconds_for_a_cut()
fork = multiprocessing.get_context("fork").Process
others = [fork(target=starve, args=(cluster.nodes[0].pid,)), fork(target=lambda: asyncio.run(crowd(2 if CONTROL else 500)))]
for other in others:
    other.start()
waits = []
try:
    while time.time() < end:
        waits.append(seconds_for_a_cut())
finally:
    for other in others:
        other.join()
# After 3 s of silence the Java client connects anew, and so joins the crowd.
(bug if max(waits) > 3 else fine)(f"the connected client got {len(waits)} answers, and waited up to {max(waits):.1f} s")
