#!/usr/bin/env python3
"""A keyed table sets bad records aside. One round meets 6 MB of them, among sound ones. The bucket answers the upload of the first 4 MiB
with 503, slowly, and is then well again. The publisher reports nothing, and publishes all those records dead. Their bytes were never kept.
Breaks P109, "its bytes are durable first", and P37.
Cause: SettingAside.gather hands its buffer over before the write, and remembers the origins whether or not that succeeds. FilledBatches
keeps the write's exception for the next call. Decoding.decode makes none, since its 5 s are over, and so drops the exception.
NewChanges then reads on with the same SettingAside. In the control the table is not keyed, and the same fault fails the round.
"""

import http.client
import http.server
import json
import re
import threading
import time

from rig import CONTROL, PORT, main, until

T, BAD = "shop.t", 600


class Link(http.server.BaseHTTPRequestHandler):
    """Passes requests on to the bucket, but fails the uploads of the first file of bad records."""

    protocol_version = "HTTP/1.1"
    failing = None

    def forward(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and re.search(r"[/.]bad\b", self.path) and not Link.failing:
            Link.failing = self.path
            time.sleep(6)
        if self.path == Link.failing:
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
    sources = dict(log=dict(location=rig.topic("events"), lanes=1, bad_records="set_aside"), files=dict(location=bucket + "/t"))
    definition = rig.definition(T, dict(id="long", v="long", text="string"), sources, **({} if CONTROL else dict(upsert={})))
    until(lambda: rig.run("table", "create", "-f", definition, check=False).returncode == 0, "the table was not created")
    producer = rig.producer()
    for id in range(2 * BAD):
        producer.produce("events", json.dumps(dict(id=id, v="no number", text="x" * 10_000) if id % 2 else dict(id=id, v=0)))
    assert producer.flush(60) == 0
    codes = [rig.run("publisher", T, "--once", check=False).returncode for _ in range(2)]
    assert Link.failing and rig.bounds(T)["log"]["end"] == [2 * BAD], "no upload failed, or the records were not published"
    rows = int(rig.run("sql", "--csv", f"SELECT count(v) FROM {T}").stdout.split()[1])
    kept = len(rig.run("bad-records", T).stdout.splitlines())
    return rows == kept == BAD, f"Expected {BAD} rows and {BAD} bad records; got {rows} and {kept}. The publishers exited with {codes}."


main(case)
