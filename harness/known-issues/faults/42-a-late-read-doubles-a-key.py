#!/usr/bin/env python3
"""A keyed table's files are in a bucket, which has a bad moment: the requests for one file fail, and one for another file is slow.
The publisher was reading both, to learn the keys of some INSERTs. Its round fails, and the next one succeeds and applies a record
for each key. Then the slow reply arrives. After the next record for each key, the table has one key twice, for good.
Breaks P102 and P51.
Cause: LiveRows.readAll returns at the first failure, while its other threads go on. They then put the origins of the old cut into
the KeyIndex, over the newer ones. Those origins are dead, so the key counts as absent, and its next record replaces nothing.
In the control the slow reply arrives before the next round.
"""

import http.client
import http.server
import json
import os
import threading
import time

from rig import CONTROL, PORT, main, until

T, KEYS = "shop.t", range(1, 8)


class Link(http.server.BaseHTTPRequestHandler):
    """Passes requests on to the bucket. Once armed, it fails the first of some files that is asked for, and delays one request for
    another."""

    protocol_version = "HTTP/1.1"
    lock, delaying, release = threading.Lock(), threading.Event(), threading.Event()
    armed, failing = [], None

    def forward(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        delays = False
        with Link.lock:
            name = next((name for name in Link.armed if self.path.endswith(name)), None)
            Link.failing = Link.failing or name
            if name and name != Link.failing and not Link.delaying.is_set():
                Link.delaying.set()
                delays = True
        if delays:
            Link.release.wait()
        if name and name == Link.failing:
            Link.delaying.wait(5)
            status, headers, content = 503, [("Content-Length", "0")], b""
        else:
            bucket = http.client.HTTPConnection("127.0.0.1", PORT + 12)
            bucket.request(self.command, self.path, body, {k: v for k, v in self.headers.items() if k.lower() != "expect"})
            reply = bucket.getresponse()
            status, content = reply.status, reply.read()
            headers = [("Content-Length", len(content)) if k.lower() == "transfer-encoding" else (k, v) for k, v in reply.getheaders()]
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward


def case(rig):
    link = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 22), Link)
    link.handle_error = lambda *_: None
    threading.Thread(target=link.serve_forever, daemon=True).start()
    rig.kafka()
    bucket = rig.minio(PORT + 22)
    rig.catalog()
    definition = rig.definition(
        T, dict(id="long", v="long"), dict(log=dict(location=rig.topic("events"), lanes=1), files=dict(location=bucket + "/t")), upsert={}
    )
    until(lambda: rig.run("table", "create", "-f", definition, check=False).returncode == 0, "the table was not created")
    producer, sent = rig.producer(), []

    def produce(keys, v):
        for key in keys:
            producer.produce("events", json.dumps(dict(id=key, v=v)))
            sent.append(key)
        assert producer.flush(60) == 0

    def await_publish():
        until(lambda: rig.bounds(T)["log"]["end"] == [len(sent)], "the records were not published")

    publisher = rig.service("publisher", "publisher", T, options="-XX:ActiveProcessorCount=4")
    produce([0], 0)
    await_publish()
    for key in KEYS:
        rig.run("sql", f"INSERT INTO {T} VALUES ({key}, 0)")
    files = [name for root, names, _ in os.walk(rig.dir + "/s3/lake") if root.endswith("/data") for name in names]
    Link.armed = sorted(files, key=lambda name: int(name[1:].split("-")[0]))[:4]
    produce(KEYS, 1)
    until(lambda: Link.delaying.is_set() and Link.failing in publisher.said(), "no round failed while a read was slow", 25)
    if CONTROL:
        Link.release.set()
        time.sleep(3)
    Link.armed = []
    await_publish()
    Link.release.set()
    time.sleep(3)
    produce(KEYS, 2)
    await_publish()
    rows = rig.run("sql", "--csv", f"SELECT id, v FROM {T} WHERE id > 0 ORDER BY id, v").stdout.split()[1:]
    return rows == [f"{key},2" for key in KEYS], f"Expected each key once, with the value 2; got {' '.join(rows)}."


main(case)
