"""A catalog of one node, a front, MinIO, Trino and Spark, all on loopback ports from 15000 to 15999.

The engines come from the checkout's build: JAVA25_HOME=... ./mvnw -Dquick -DskipTests -Plong package
"""

import atexit
import csv
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
import zipfile
from pathlib import Path

ROOT = Path.cwd()
CONTROL = os.environ.get("CONTROL") == "1"
WORK = Path(tempfile.mkdtemp(prefix="engines-"))
SMALL = ["-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", f"-Djava.io.tmpdir={WORK}"]
S3 = {}
children = []
ports = random.sample(range(15000, 15999, 2), 500)

for name in ("FEDCAT_URL", "FEDCAT_SQL_URL", "FEDCAT_STORE_DIR"):
    os.environ.pop(name, None)
os.environ.update(
    FEDCAT_JAVA_OPTS=" ".join(["-Xmx768m", *SMALL]),
    XDG_STATE_HOME=f"{WORK}/state",
    FEDCAT_STORES_FILE=f"{WORK}/stores.json",
    AWS_EC2_METADATA_DISABLED="true",
    SPARK_LOCAL_IP="127.0.0.1",
)
(WORK / "stores.json").write_text("{}")


@atexit.register
def clean_up():
    for child in children:
        child.kill()
        child.wait()
    if (WORK / "catalog").exists():
        subprocess.run([ROOT / "bin/fedcat", "cluster", "down", "--dir", WORK / "catalog"], capture_output=True)
    shutil.rmtree(WORK, ignore_errors=True)


def cannot_tell(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print(f"CANNOT TELL: expected the set-up to work; got {error!r:.300}", flush=True)
    clean_up()
    os._exit(2)


sys.excepthook = cannot_tell
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def judge(what, expected, got):
    print(f"{'OK' if got == expected else 'BUG'}: {what}: expected {expected}, got {got}.")
    sys.exit(0 if got == expected else 1)


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def free_port():
    """The first of two free ones. None is given twice, since a server may take long to bind its own."""
    while True:
        port = ports.pop()
        if not listens(port) and not listens(port + 1):
            return port


def wait_for(what, condition, seconds=150):
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(what)
        time.sleep(0.25)


def spawn(log, *command, **options):
    out = open(WORK / f"{log}.log", "ab")
    options = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out, "cwd": WORK, **options}
    children.append(subprocess.Popen([str(word) for word in command], **options))
    return children[-1]


def built(path):
    if not (ROOT / path).exists():
        raise FileNotFoundError(f"{path}: run ./mvnw -Dquick -DskipTests -Plong package with JAVA25_HOME set")
    return ROOT / path


def fedcat(*args):
    done = subprocess.run([ROOT / "bin/fedcat", *map(str, args)], capture_output=True, text=True, timeout=300)
    if done.returncode:
        raise RuntimeError(f"fedcat {args[0]}: {done.stdout}{done.stderr}")
    return done.stdout


def start_catalog():
    port = free_port()
    fedcat("cluster", "up", "--dir", WORK / "catalog", "--nodes", 1, "--heap", "256m", "--base-port", port)
    os.environ["FEDCAT_URL"] = f"http://127.0.0.1:{port}"


def start_s3():
    """From here on, create() puts file stores in the bucket 'lake'."""
    port = free_port()
    (WORK / "s3/lake").mkdir(parents=True)
    keys = {"MINIO_ROOT_USER": "test", "MINIO_ROOT_PASSWORD": "test-secret", "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
    spawn("s3", "minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", WORK / "s3", env={**os.environ, **keys, "HOME": str(WORK)})
    S3.update(
        {
            "s3.endpoint": f"http://127.0.0.1:{port}",
            "s3.path-style-access": "true",
            "client.region": "us-east-1",
            "s3.access-key-id": "test",
            "s3.secret-access-key": "test-secret",
        }
    )
    os.environ.update(AWS_REGION="us-east-1", AWS_ENDPOINT_URL=S3["s3.endpoint"])
    (WORK / "stores.json").write_text(json.dumps({"s3://lake": S3}))
    wait_for("MinIO", lambda: listens(port))


def start_front():
    port = free_port()
    spawn("front", ROOT / "bin/fedcat", "iceberg-rest", "--port", port)
    wait_for("the front", lambda: listens(port))
    return f"http://127.0.0.1:{port}"


def create(table, columns, kinds=("log", "files"), **more):
    """The columns are a dictionary of types, and 'id' is the key."""
    sources = [{"name": kind, "kind": kind, "location": f"{WORK}/stores/{table}/{kind}", "lanes": 1} for kind in kinds if kind != "files"]
    if "files" in kinds:
        sources.append({"name": "files", "kind": "files", "location": f"{'s3://lake' if S3 else WORK / 'stores'}/{table}/files"})
    columns = [{"name": name, "type": kind, "key": name == "id"} for name, kind in columns.items()]
    (WORK / f"{table}.yaml").write_text(json.dumps({"table": table, "columns": columns, "sources": sources, **more}))
    fedcat("table", "create", "-f", WORK / f"{table}.yaml")


def ingest(table, rows, source="log"):
    (WORK / f"{table}.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    fedcat("ingest", table, WORK / f"{table}.jsonl", "--source", source)


def move(table, source="log", to="files"):
    fedcat("mover", table, "--from", source, "--to", to, "--leave", "0s", "--every", "0s", "--once")


def sql(text):
    """The rows by 'fedcat sql', with their values as text."""
    return list(csv.reader(fedcat("sql", "--local", "--csv", text).splitlines()))[1:]


def py_table(front, name, **options):
    """Only for tables on the local disk. Polars asks Amazon for the region of a bucket unless it is told."""
    from pyiceberg.catalog import load_catalog

    table = load_catalog("front", type="rest", uri=front, **options).load_table(name)
    assert not table.location().startswith("s3:")
    return table


class Trino:
    """Its catalog 'fedcat' is fedcat's connector. With a front, which needs start_s3(), Trino's Iceberg connector
    has the catalogs 'front', and 'plain' for tables of its own."""

    def __init__(self, front=None):
        home, self.port = WORK / "trino", free_port()
        (home / "etc/catalog").mkdir(parents=True)
        zipfile.ZipFile(built("engines/trino/target/fedcat-trino.zip")).extractall(home / "plugin")
        files = {
            "config": [
                "node.environment=test",
                "node.id=n0",
                "node.bind-ip=127.0.0.1",
                "node.internal-address=127.0.0.1",
                f"http-server.http.port={self.port}",
                "http-server.log.enabled=false",
                "task.concurrency=2",
                f"discovery.uri=http://127.0.0.1:{self.port}",
                "catalog.management=dynamic",
            ],
            "catalog/fedcat": ["connector.name=fedcat", f"fedcat.url={os.environ['FEDCAT_URL']}"],
        }
        if front:
            services = home / "plugin/iceberg/services/META-INF/services"
            services.mkdir(parents=True)
            (services / "io.trino.spi.Plugin").write_text("io.trino.plugin.iceberg.IcebergPlugin\n")
            for number, jar in enumerate(built("harness/iceberg-trino/target/class-path.txt").read_text().strip().split(":"), 1000):
                (home / f"plugin/iceberg/{number}.jar").symlink_to(jar)
            iceberg = [
                "connector.name=iceberg",
                "fs.s3.enabled=true",
                f"s3.endpoint={S3['s3.endpoint']}",
                "s3.region=us-east-1",
                "s3.path-style-access=true",
                "s3.aws-access-key=test",
                "s3.aws-secret-key=test-secret",
            ]
            files["catalog/front"] = iceberg + ["iceberg.catalog.type=rest", f"iceberg.rest-catalog.uri={front}"]
            files["catalog/plain"] = iceberg + ["iceberg.catalog.type=TESTING_FILE_METASTORE", "hive.metastore.catalog.dir=s3://lake/plain"]
        for name, lines in files.items():
            (home / f"etc/{name}.properties").write_text("\n".join(lines) + "\n")
        self.server = spawn(
            "trino",
            Path(os.environ["JAVA25_HOME"]) / "bin/java",
            "-Xmx1500m",
            *SMALL,
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "-Dconfig=etc/config.properties",
            "-cp",
            f"{built('harness/trino/target/lib')}/*",
            ROOT / "harness/trino/Start.java",
            cwd=home,
        )

    def __call__(self, text, session=""):
        """The rows with their values as text, or 'error: ...'."""
        log = WORK / "trino.log"
        wait_for("Trino", lambda: self.server.poll() is not None or b"SERVER STARTED" in log.read_bytes())
        assert self.server.poll() is None, log.read_text()[-2000:]
        headers = {
            "X-Trino-User": "test",
            "X-Trino-Time-Zone": "UTC",
            "X-Trino-Client-Capabilities": "PARAMETRIC_DATETIME",
            "X-Trino-Session": session,
        }
        reply, body, rows = {"nextUri": f"http://127.0.0.1:{self.port}/v1/statement"}, text.encode(), []
        while "nextUri" in reply and "error" not in reply:
            reply, body = json.load(urllib.request.urlopen(urllib.request.Request(reply["nextUri"], body, headers), timeout=90)), None
            rows += reply.get("data", [])
        if "error" in reply:
            return f"error: {reply['error']['errorName']} {reply['error'].get('message')}"[:300]
        return [[None if value is None else str(value) for value in row] for row in rows]


class Spark:
    """Without a front, Spark 4.3 with fedcat's plugin as the catalog 'fedcat'. With one, a stock Spark 4.1 (or 3.5, with
    stock='iceberg-spark3') whose Iceberg catalogs are 'front', and 'plain' for tables of its own."""

    def __init__(self, front=None, stock="iceberg-spark", cache={"cache-enabled": "false"}):
        settings = {
            "ui.enabled": "false",
            "driver.host": "127.0.0.1",
            "driver.bindAddress": "127.0.0.1",
            "driver.port": free_port(),
            "blockManager.port": free_port(),
            "sql.shuffle.partitions": 2,
        }
        if front:
            jars, options = built(f"harness/{stock}/target/class-path.txt").read_text().strip(), []
            settings["sql.extensions"] = "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"
            for name, own in {
                "front": {"type": "rest", "uri": front, **S3},
                "plain": {"type": "hadoop", "warehouse": WORK / "plain"},
            }.items():
                settings[f"sql.catalog.{name}"] = "org.apache.iceberg.spark.SparkCatalog"
                settings.update({f"sql.catalog.{name}.{key}": value for key, value in {**cache, **own}.items()})
        else:
            jars, options = f"{built('harness/spark/target/home/jars')}/*", ["--jars", built("engines/spark/target/fedcat-spark.jar")]
            settings["sql.catalog.fedcat"] = "io.fedcat.engines.spark.FedcatCatalog"
        for key, value in settings.items():
            options += ["--conf", f"spark.{key}={value}"]
        opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in ("sun.nio.ch", "java.nio", "sun.util.calendar")]
        self.job = spawn(
            "spark",
            "java",
            "-Xmx1g",
            *SMALL,
            *opens,
            "-cp",
            jars,
            "org.apache.spark.deploy.SparkSubmit",
            "--master",
            "local[2]",
            *options,
            "--class",
            "io.fedcat.harness.spark.SqlLines",
            built("harness/spark/target/sql-lines.jar"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            encoding="utf-8",
        )

    def __call__(self, text):
        """The rows with their values as text, or 'error: ...'."""
        print(text, file=self.job.stdin, flush=True)
        reply = json.loads(self.job.stdout.readline())
        return reply["rows"] if "rows" in reply else f"error: {' '.join(reply['error'].split())}"[:400]


class Flink:
    """A stock Flink whose Iceberg catalogs are 'front', and 'plain' for tables of its own."""

    def __init__(self, front):
        jars = built("harness/iceberg-flink/target/class-path.txt").read_text().strip()
        job = ["--add-opens=java.base/java.util=ALL-UNNAMED", "-cp", jars, ROOT / "cli/src/test/resources/FlinkSqlLines.java"]
        self.job = spawn("flink", "java", "-Xmx1500m", *SMALL, *job, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8")
        for name, own in {"front": f"'rest', 'uri' = '{front}'", "plain": f"'hadoop', 'warehouse' = 'file://{WORK}/plain'"}.items():
            assert self(f"CREATE CATALOG {name} WITH ('type' = 'iceberg', 'cache-enabled' = 'false', 'catalog-type' = {own})") == ["OK"]

    def send(self, text):
        print(text, file=self.job.stdin, flush=True)
        return self.job.stdout.readline()

    def __call__(self, text):
        """The rows as text, sorted."""
        answer = self.send(text)
        assert answer and not answer.startswith("error"), answer or (WORK / "flink.log").read_text()[-2000:]
        return sorted(answer.replace(";", " ").split())

    def plain_copy(self, table, columns):
        """The name of an Iceberg table that Flink writes, with no fedcat in it."""
        self("CREATE DATABASE plain.o")
        self(f"CREATE TABLE plain.o.copied ({columns})")
        # It may report that its cluster has shut down, although it has committed.
        self.send(f"INSERT INTO plain.o.copied SELECT * FROM {table}")
        return "plain.o.copied"


def plain_table(name, rows):
    """An Iceberg table that PyIceberg writes, with no fedcat in it. The rows are an Arrow table."""
    from pyiceberg.catalog.sql import SqlCatalog

    catalog = SqlCatalog("plain", uri=f"sqlite:///{WORK}/plain.db", warehouse=f"file://{WORK}/py-plain")
    catalog.create_namespace_if_not_exists("o")
    table = catalog.create_table(f"o.{name}", rows.schema)
    table.append(rows)
    return table


def attempt(read):
    """What a Python reader gives, or 'error: ...'. A panic of Polars is no Exception."""
    try:
        return read()
    except (KeyboardInterrupt, SystemExit):
        raise
    except BaseException as error:
        return f"error: {type(error).__name__} {' '.join(str(error).split())}"[:200]
