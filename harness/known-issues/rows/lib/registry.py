"""A stand-in for a schema registry with one Avro schema, and records under it."""

import http.server
import io
import json
import threading

import fastavro
from rig import PORT

SCHEMA = {"type": "record", "name": "Event", "fields": [{"name": "id", "type": "long"}]}
KNOWN = 200, "application/vnd.schemaregistry.v1+json", json.dumps({"schema": json.dumps(SCHEMA)})
UNKNOWN = 404, "application/vnd.schemaregistry.v1+json", json.dumps({"error_code": 40403, "message": "No such schema"})
PROXY_WITHOUT_BACKEND = 404, "text/html", "<html>404: no backend</html>"


class Registry(http.server.BaseHTTPRequestHandler):
    reply = KNOWN

    def do_GET(self):
        status, kind, body = Registry.reply
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_):
        pass


def registry():
    """Starts it, and returns the broker's settings."""
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 6), Registry).serve_forever, daemon=True).start()
    return {"schema.registry.url": f"http://127.0.0.1:{PORT + 6}"}


def avro(id):
    out = io.BytesIO()
    fastavro.schemaless_writer(out, SCHEMA, {"id": id})
    return b"\0\0\0\0\1" + out.getvalue()
