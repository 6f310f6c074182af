"""The processes of `fedcat up`, with its heaps, on ports of our own and in a temporary directory."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

import psutil
import requests

FEDCAT = os.path.abspath("bin/fedcat")


def until(condition, seconds=60):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if condition():
                return True
        except OSError:
            pass
        time.sleep(0.3)
    return False


class Rig:
    def __init__(self, port, nodes=1, dir=None, sql_options=()):
        self.sql_options = sql_options
        self.port, self.nodes, self.services = int(os.environ.get("BASE_PORT", port)), nodes, {}
        self.dir = dir or tempfile.mkdtemp(prefix="fedcat-stress-")
        os.makedirs(self.dir + "/tmp", exist_ok=True)
        self.front_url, self.sql_url = f"http://127.0.0.1:{self.port + 8}", f"grpc://127.0.0.1:{self.port + 9}"
        self.env = dict(
            os.environ,
            FEDCAT_URL=",".join(f"http://127.0.0.1:{self.port + i}" for i in range(nodes)),
            FEDCAT_SQL_URL=self.sql_url,
            FEDCAT_STORE_DIR=self.dir + "/stores",
            FEDCAT_JAVA_OPTS=f"-Xmx2g -Djava.io.tmpdir={self.dir}/tmp",
        )

    def start(self):
        self.start_nodes()
        for name in ("workers", "iceberg-rest", "sql-server"):
            self.launch(name)
        for port in (self.port + 8, self.port + 9):
            assert until(lambda: socket.create_connection(("127.0.0.1", port)), 90), "a service did not start"

    def start_nodes(self):
        new = (
            []
            if os.path.exists(self.dir + "/cluster")
            else ["--nodes", str(self.nodes), "--base-port", str(self.port), "--backup-dir", self.dir + "/backups"]
        )
        self.run("cluster", "up", "--dir", self.dir + "/cluster", *new)

    def launch(self, name):
        more = {"iceberg-rest": ["--port", str(self.port + 8)], "sql-server": ["--listen", f"127.0.0.1:{self.port + 9}", *self.sql_options]}
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.services[name] = subprocess.Popen([FEDCAT, name, *more.get(name, [])], env=self.env, stdout=log, stderr=log)

    def log(self, name):
        return open(f"{self.dir}/{name}.log").read()

    def stop(self):
        for service in self.services.values():
            if service.poll() is None:
                for process in [*psutil.Process(service.pid).children(True), service]:
                    try:
                        process.kill()
                    except psutil.Error:
                        pass
                service.wait()
        self.run("cluster", "down", "--dir", self.dir + "/cluster", check=False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *arguments, input="", check=True, timeout=170):
        env = dict(self.env, FEDCAT_JAVA_OPTS=self.env["FEDCAT_JAVA_OPTS"] + " -XX:TieredStopAtLevel=1")  # It starts sooner.
        done = subprocess.run([FEDCAT, *arguments], input=input, text=True, capture_output=True, env=env, timeout=timeout)
        if check and done.returncode:
            raise RuntimeError(f"fedcat {arguments[0]} exited with {done.returncode}: {(done.stderr or done.stdout)[:600]}")
        return done

    def create(self, table, columns, kinds=("log", "files"), leave="2s", every="2s", lanes=2, log={}, **more):
        """The first column is the key. Rows move through the kinds of source in their order."""
        sources = [{"name": kind, "kind": kind, "location": f"{self.dir}/stores/{table}/{kind}"} for kind in kinds]
        for source, to in zip(sources, kinds[1:]):
            source.update(lanes=lanes, move={"to": to, "leave": leave, "every": every}, **(log if source["kind"] == "log" else {}))
        columns = [{"name": name, "type": type, "key": i == 0} for i, (name, type) in enumerate(columns.items())]
        self.run("table", "create", "-f", "-", input=json.dumps({"table": table, "columns": columns, "sources": sources, **more}))

    def ingest(self, table, rows, *more, **options):
        return self.run("ingest", table, *more, input="".join(json.dumps(row) + "\n" for row in rows), **options)

    def sql(self, sql, **options):
        return self.run("sql", "--csv", input=sql, **options)

    def value(self, sql):
        return self.sql(sql).stdout.splitlines()[1]

    def start_jdbc(self):
        """Needs the driver's jar, which the project's Maven build fetches."""
        jar = os.path.expanduser("~/.m2/repository/org/apache/arrow/flight-sql-jdbc-driver/18.3.0/flight-sql-jdbc-driver-18.3.0.jar")
        self.services["jdbc"] = subprocess.Popen(
            [
                "java",
                "-Xmx512m",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-cp",
                jar,
                os.path.dirname(__file__) + "/Bridge.java",
                str(self.port + 7),
                str(self.port + 9),
            ],
            stderr=open(self.dir + "/jdbc.log", "a"),
        )
        until(lambda: socket.create_connection(("127.0.0.1", self.port + 7)))

    def jdbc(self, sql, timeout=170):
        reply = requests.post(f"http://127.0.0.1:{self.port + 7}/", sql.encode(), timeout=timeout)
        if not reply.ok:
            raise RuntimeError(reply.text[:600])
        return reply.text

    def scan(self, table):
        from pyiceberg.catalog import load_catalog

        return load_catalog("front", type="rest", uri=self.front_url).load_table(table).scan().to_arrow()


def main(port, check, **options):
    """check(rig, control) returns whether the bug shows, and a sentence."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig, code, sentence = Rig(port, **options), 2, "Cannot tell."
    try:
        rig.start()
        shows, sentence = check(rig, os.environ.get("CONTROL") == "1")
        code = int(shows)
    except Exception:
        traceback.print_exc()
    finally:
        rig.stop()
    print(sentence, flush=True)
    os._exit(code)
