"""What the cases share.

A case exits with 1 if its fault shows, with 0 if not, and with 2 if it cannot tell.

CASE_PORT        the first of ten free ports on loopback; 22500 unless set
CASE_CATALOG, CASE_KAFKA  a running catalog's URL and a running broker's HOST:PORT, to spare starting them
"""

import http.server
import io
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import traceback
import uuid
import warnings

import jars

warnings.simplefilter("ignore")
ROOT = os.getcwd()
WORK = tempfile.mkdtemp(prefix="case")
PORT = int(os.environ.get("CASE_PORT", 22500))
ENV = {k: v for k, v in os.environ.items() if not k.startswith("FEDCAT_") or k in ("FEDCAT_JAVA_OPTS", "FEDCAT_BUILD_DIR")}
ENV.update(FEDCAT_STORE_DIR=WORK + "/stores", FEDCAT_STORES_FILE=WORK + "/stores.json", AWS_EC2_METADATA_DISABLED="true")
_undo, _faults, _state, _settings = [], [], {}, {}


def settings(key, **values):
    _settings.setdefault(key, {}).update(values)
    with open(os.open(ENV["FEDCAT_STORES_FILE"], os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as out:
        json.dump({k: v for k, v in _settings.items() if v}, out)


settings("")


def fedcat(*args, stdin=None, must=True):
    done = subprocess.run([ROOT + "/bin/fedcat", *map(str, args)], input=stdin or "", env=ENV, text=True, capture_output=True, timeout=300)
    if must and done.returncode:
        raise RuntimeError(f"fedcat {args[:2]} exited with {done.returncode}: {done.stderr[-900:]}")
    return done


def catalog():
    if "FEDCAT_URL" not in ENV:
        if "CASE_CATALOG" not in ENV:
            _undo.append(lambda: fedcat("cluster", "down", "--dir", WORK + "/cluster", must=False))
            fedcat("cluster", "up", "--dir", WORK + "/cluster", "--nodes", 1, "--base-port", PORT)
        ENV["FEDCAT_URL"] = ENV.get("CASE_CATALOG", f"http://127.0.0.1:{PORT}")


def name():
    return "t" + uuid.uuid4().hex[:10]


def table(columns, *sources):
    """Columns are written as 'id:long:key price:decimal(9,2)'. A source is a kind, or a whole entry."""
    catalog()
    t = "cases." + name()

    def local(kind):
        return {"name": kind, "kind": kind, "location": f"{t}/{kind}", **({} if kind == "files" else {"lanes": 1})}

    parts = [c.split(":") for c in columns.split()] if isinstance(columns, str) else columns
    fedcat(
        "table",
        "create",
        "-f",
        "-",
        stdin=json.dumps(
            {
                "table": t,
                "columns": [{"name": p[0], "type": p[1], "key": len(p) > 2} for p in parts],
                "sources": [local(s) if isinstance(s, str) else s for s in sources or ["files"]],
            }
        ),
    )
    return t


def sql(query):
    """The rows as lists, or the error as text."""
    done = fedcat("sql", "--json", query, must=False)
    if done.returncode:
        return "error: " + done.stderr.strip()[-700:]
    return [list(json.loads(line).values()) for line in done.stdout.split("\n") if line]


def iceberg(schema, **properties):
    """A new, empty table of PyIceberg's."""
    from pyiceberg.catalog.sql import SqlCatalog

    home = tempfile.mkdtemp(dir=WORK)
    lake = SqlCatalog("lake", uri=f"sqlite:///{home}/catalog.db", warehouse="file://" + home)
    lake.create_namespace("n")
    return lake.create_table("n.t", schema, properties=properties)


def with_ids(rows):
    """The same pyarrow table, with the field ids 1, 2 and so on."""
    import pyarrow

    return rows.cast(pyarrow.schema([f.with_metadata({"PARQUET:field_id": str(i)}) for i, f in enumerate(rows.schema, 1)]))


def parquet(rows, **options):
    import pyarrow.parquet

    path = f"{WORK}/{name()}.parquet"
    pyarrow.parquet.write_table(rows, path, store_schema=False, **options)
    return path


def append_file(history, path, rows):
    """Lists a file as it is, without bounds, as a writer other than PyIceberg may."""
    from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
    from pyiceberg.typedef import Record

    file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=path,
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=rows,
        file_size_in_bytes=os.path.getsize(path),
    )
    file.spec_id = 0
    with history.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)


def owners_rows(history):
    return sorted(list(row.values()) for row in history.scan().to_arrow().to_pylist())


def attach(t, history, *options, must=True):
    return fedcat("table", "attach-iceberg", t, history.metadata_location, *options, must=must)


def start(*command):
    process = subprocess.Popen(
        list(map(str, command)), env=ENV, stdin=subprocess.DEVNULL, stdout=open(f"{WORK}/{name()}.log", "w"), stderr=subprocess.STDOUT
    )
    _undo.append(lambda: (process.kill(), process.wait()))
    return process


def kafka():
    if "kafka" not in _state and "CASE_KAFKA" not in ENV:
        class_path = jars.class_path("kafka")
        with open(WORK + "/kafka.properties", "w") as out:
            out.write(f"""process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://127.0.0.1:{PORT + 4},CONTROLLER://127.0.0.1:{PORT + 5}
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:{PORT + 5}
log.dirs={WORK}/kafka
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
log.cleaner.dedupe.buffer.size=8388608
""")
        java = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", class_path]
        subprocess.run(
            [*java, "kafka.tools.StorageTool", "format", "-t", "cases-cluster-AAAAAAAA", "-c", WORK + "/kafka.properties"],
            check=True,
            capture_output=True,
        )
        start(*java, "kafka.Kafka", WORK + "/kafka.properties")
    return _state.setdefault("kafka", ENV.get("CASE_KAFKA", f"127.0.0.1:{PORT + 4}"))


def client(**more):
    return {"bootstrap.servers": kafka(), "log_level": 0, "enable.metrics.push": False, **more}


def topic(values=(), config={}, partitions=1):
    """A log on a new topic that has these records. A record is its value, or the arguments of produce()."""
    from confluent_kafka.admin import AdminClient, NewTopic

    admin, new = AdminClient(client()), name()
    admin.list_topics(timeout=180)
    admin.create_topics([NewTopic(new, partitions, 1, config={"retention.ms": "-1", **config})])[new].result()
    log = {"name": "log", "kind": "log", "lanes": partitions, "location": f"kafka://{kafka()}/{new}"}
    produce(log, values)
    return log


def produce(log, values):
    from confluent_kafka import Producer

    producer, errors = Producer(client()), []
    for value in values:
        producer.produce(
            log["location"].split("/")[-1],
            on_delivery=lambda e, _: e and errors.append(e),
            **(value if isinstance(value, dict) else {"value": value}),
        )
    assert producer.flush(60) == 0 and not errors, errors


def registry():
    """A stand-in for a schema registry. Returns its replies by path, for the case to fill."""
    if "registry" not in _state:
        replies = _state["registry"] = {}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                reply = replies.get(self.path.split("?")[0])
                self.send_response(200 if reply else 404)
                self.end_headers()
                self.wfile.write(json.dumps(reply or {"error_code": 40403}).encode())

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 6), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        settings("kafka://" + kafka(), **{"schema.registry.url": f"http://127.0.0.1:{PORT + 6}"})
    return _state["registry"]


_ids = itertools.count(1)


def register(schema, **more):
    """The five bytes that name the schema before a value."""
    number = next(_ids)
    registry()[f"/schemas/ids/{number}"] = {"schema": json.dumps(schema), **more}
    return b"\0" + number.to_bytes(4, "big")


def record(_name="Event", **fields):
    return {"type": "record", "name": _name, "fields": [{"name": n, "type": t} for n, t in fields.items()]}


def avro(schema, **value):
    import fastavro

    out = io.BytesIO()
    fastavro.schemaless_writer(out, schema, value)
    return out.getvalue()


def read_topic(columns, values, **log):
    """Publishes a new topic with these records, and returns the table's rows."""
    t = table(columns, {**topic(values), **log}, "files")
    fedcat("publisher", t, "--once")
    return sql(f"FROM {t} ORDER BY 1")


def control(found, right):
    if found != right:
        raise RuntimeError(f"the control failed: expected {right}; found {found}")


def expect(what, found, right):
    print(f"ok     {what}" if found == right else f"FAULT  {what}\n  right: {right}\n  found: {found}".replace(WORK, "..."), flush=True)
    _faults.append(found != right)


def expect_unless_refused(what, found, right):
    """For inputs that fedcat need not support. Only a wrong answer is a fault."""
    expect(what, right if isinstance(found, str) else found, right)


def run(case):
    try:
        case()
        code = int(any(_faults))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for undo in reversed(_undo):
            undo()
        shutil.rmtree(WORK, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)
