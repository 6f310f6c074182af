"""What the scripts share: a catalog of one node, a Kafka broker and a stand-in registry, in a temporary directory.

BASE_PORT                  the first of ten free ports on loopback (16000)
USE_CATALOG, USE_KAFKA     a running catalog's URL and a running broker's HOST:PORT, to spare starting them
"""

import http.server
import io
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import traceback
import uuid
import warnings

import jars

warnings.simplefilter("ignore")
CONTROL = os.environ.get("CONTROL") == "1"
WORK = tempfile.mkdtemp(prefix="outside")
PORT = int(os.environ.get("BASE_PORT", 16000))
ENV = {k: v for k, v in os.environ.items() if not k.startswith("FEDCAT_") or k in ("FEDCAT_JAVA_OPTS", "FEDCAT_BUILD_DIR")}
ENV.update(FEDCAT_STORE_DIR=WORK + "/stores", FEDCAT_STORES_FILE=WORK + "/stores.json", AWS_EC2_METADATA_DISABLED="true")
_undo, _state, _settings, _ids = [], {}, {}, itertools.count(1)


def settings(key, values):
    _settings.setdefault(key, {}).update(values)
    with open(os.open(ENV["FEDCAT_STORES_FILE"], os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as out:
        json.dump({k: v for k, v in _settings.items() if v}, out)


settings("", {})


def name():
    return "t" + uuid.uuid4().hex[:10]


def fedcat(*args, stdin="", must=True):
    done = subprocess.run(["bin/fedcat", *map(str, args)], input=stdin, env=ENV, text=True, capture_output=True, timeout=300)
    if must and done.returncode:
        raise RuntimeError(f"fedcat {args[:2]} exited with {done.returncode}: {done.stderr[-900:]}")
    return done


def error_of(done):
    return "error: " + " ".join(done.stderr.replace(WORK, "...").split())[:600]


def start(*command, **options):
    log = open(f"{WORK}/{name()}.log", "w")
    process = subprocess.Popen(
        list(map(str, command)), **{"env": ENV, "stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **options}
    )
    _undo.append(lambda: (process.kill(), process.wait()))
    return process


def catalog():
    if "FEDCAT_URL" not in ENV:
        if "USE_CATALOG" not in ENV:
            _undo.append(lambda: fedcat("cluster", "down", "--dir", WORK + "/cluster", must=False))
            fedcat("cluster", "up", "--dir", WORK + "/cluster", "--nodes", 1, "--base-port", PORT, "--heap", "256m")
        ENV["FEDCAT_URL"] = ENV.get("USE_CATALOG", f"http://127.0.0.1:{PORT}")


def table(columns, *sources, key=None):
    """A new table with these columns, by name and type, these sources, and a file store."""
    catalog()
    t = f"{name()}.t"
    fedcat(
        "table",
        "create",
        "-f",
        "-",
        stdin=json.dumps(
            {
                "table": t,
                "columns": [{"name": n, "type": kind, "key": n == key} for n, kind in columns.items()],
                "sources": [*sources, {"name": "files", "kind": "files", "location": t + "/files"}],
            }
        ),
    )
    return t


def sql(query):
    """The rows as lists, or the error as text."""
    done = fedcat("sql", "--json", query, must=False)
    return error_of(done) if done.returncode else [list(json.loads(line).values()) for line in done.stdout.split("\n") if line]


def until(read, right, seconds=40):
    """What read() gives once that is right, or else in the end."""
    end = time.time() + seconds
    while (found := read()) != right and time.time() < end:
        time.sleep(1)
    return found


def serve(port, answer):
    """Answers each GET with the status and body that answer(path) gives."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = answer(self.path)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body if isinstance(body, bytes) else json.dumps(body).encode())

        def log_message(self, *_):
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def kafka():
    if "kafka" not in _state and "USE_KAFKA" not in ENV:
        with open(WORK + "/kafka.properties", "w") as out:
            out.write(
                "\n".join(
                    f"""process.roles=broker,controller node.id=1 log.dirs={WORK}/kafka
                listeners=PLAINTEXT://127.0.0.1:{PORT + 4},CONTROLLER://127.0.0.1:{PORT + 5}
                controller.listener.names=CONTROLLER controller.quorum.voters=1@127.0.0.1:{PORT + 5}
                offsets.topic.replication.factor=1 transaction.state.log.replication.factor=1 transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1 log.index.size.max.bytes=262144 log.cleaner.dedupe.buffer.size=8388608""".split()
                )
            )
        java = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", jars.class_path("kafka")]
        subprocess.run(
            [*java, "kafka.tools.StorageTool", "format", "-t", "fedcat-repro-AAAAAAAAA", "-c", WORK + "/kafka.properties"],
            check=True,
            capture_output=True,
        )
        start(*java, "kafka.Kafka", WORK + "/kafka.properties")
    return _state.setdefault("kafka", ENV.get("USE_KAFKA", f"127.0.0.1:{PORT + 4}"))


def client(**more):
    return {"bootstrap.servers": kafka(), "log_level": 0, "enable.metrics.push": False, **more}


def topic(records=()):
    """A log on a new topic that has these records. A record is its value, or the arguments of produce()."""
    from confluent_kafka.admin import AdminClient, NewTopic

    admin, new = AdminClient(client()), name()
    admin.list_topics(timeout=120)
    admin.create_topics([NewTopic(new, 1, 1, config={"retention.ms": "-1"})])[new].result()
    log = {"name": "log", "kind": "log", "lanes": 1, "location": f"kafka://{kafka()}/{new}"}
    produce(log, records)
    return log


def produce(log, records):
    from confluent_kafka import Producer

    producer, errors = Producer(client()), []
    for record in records:
        producer.produce(
            log["location"].split("/")[-1],
            on_delivery=lambda e, _: e and errors.append(e),
            **(record if isinstance(record, dict) else {"value": record}),
        )
    assert producer.flush(60) == 0 and not errors, errors


def registry():
    """A stand-in for a schema registry. Returns its replies by path. One under "*" is given to every request."""
    if "registry" not in _state:
        replies = _state["registry"] = {}
        unknown = 404, {"error_code": 40403, "message": "Schema not found"}
        url = serve(PORT + 6, lambda path: replies.get("*") or replies.get(path.split("?")[0], unknown))
        settings("kafka://" + kafka(), {"schema.registry.url": url, "avro.schema.directory": "none"})
    return _state["registry"]


def register(schema, **more):
    """The five bytes that name the schema before a value."""
    number = next(_ids)
    registry()[f"/schemas/ids/{number}"] = 200, {"schema": schema if isinstance(schema, str) else json.dumps(schema), **more}
    return b"\0" + number.to_bytes(4, "big")


def record(_name="Event", **fields):
    return {"type": "record", "name": _name, "fields": [{"name": n, "type": t} for n, t in fields.items()]}


def avro(schema, value):
    import fastavro

    out = io.BytesIO()
    fastavro.schemaless_writer(out, schema, value)
    return out.getvalue()


def read_topic(columns, records, select="*", **log):
    """Publishes a new topic with these records, and returns the table's rows."""
    t = table(columns, {**topic(records), **log})
    done = fedcat("publisher", t, "--once", must=False)
    return error_of(done) if done.returncode else sql(f"SELECT {select} FROM {t} ORDER BY 1")


def run(case):
    """The case returns what it looked at, what is right, and what it found."""
    try:
        what, right, found = case()
        code, last = int(found != right), f"Expected {what} to be {right}, and got {found}."
    except Exception as e:
        traceback.print_exc()
        code, last = 2, "Cannot tell: " + " ".join(str(e).split())[:300]
    finally:
        for undo in reversed(_undo):
            undo()
        shutil.rmtree(WORK, ignore_errors=True)
    print(last, flush=True)
    os._exit(code)
