#!/usr/bin/env python3
"""A gateway passes a commit on, and then answers 500 or 408 in JSON, or 502 with a page in Latin-1. The commit is saved, but the Python
client raises
CatalogError or UnicodeDecodeError. The caller gets no request id with which to learn the outcome.
Breaks P153 and python/README.md ("A commit ends as Saved, Refused or Unknown").
Cause: Nodes.call returns any status up to 500 although it lacks the catalog's header, and Client._submit takes it for a node's word
that nothing
applied. BROKEN_EXCHANGE lacks UnicodeDecodeError.
In the control, the gateway answers 502 in JSON.
"""

import http.client
import http.server
import threading

import fedcat
from rig import CONTROL, PORT, main

FAILURES = (
    [(502, b'{"message": "Bad gateway"}')] * 3
    if CONTROL
    else [(500, b'{"message": "An unexpected error occurred"}'), (408, b'{"message": "Timeout"}'), (502, b"Passerelle d\xe9faillante")]
)
due = []


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        node = http.client.HTTPConnection("127.0.0.1", PORT)
        node.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))) or None, dict(self.headers))
        reply = node.getresponse()
        status, body, headers = reply.status, reply.read(), reply.getheaders()
        if self.command == "POST" and due:
            (status, body), headers = due.pop(), []
        self.send_response(status)
        for name, value in headers:
            if name.lower() != "fedcat-nodes":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET

    def log_message(self, *_):
        pass


def check(rig):
    rig.create("n.t", id="long")
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 6), Gateway).serve_forever, daemon=True).start()
    client, endings = fedcat.Client(f"http://127.0.0.1:{PORT + 6}"), []
    for number, failure in enumerate(FAILURES):
        due.append(failure)
        try:
            ending = client.commit(
                {
                    "type": "alter",
                    "table": "n.t",
                    "schema_id": client.cut("n.t").table.schema_id,
                    "edits": [{"op": "add", "column": f"c{number}", "type": "int"}],
                }
            )
        except Exception as error:
            ending = error
        endings.append(type(ending).__name__)
    assert len(client.cut("n.t").table.columns) == 4
    return set(endings) <= {"Saved", "Unknown"}, f"Expected three saved commits to end as Saved or Unknown; got {endings}."


main(check)
