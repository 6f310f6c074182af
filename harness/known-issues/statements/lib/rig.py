"""What the scripts here share: a catalog of one node, a SQL server, and Java programs that use its drivers.

BASE_PORT is the first of ten loopback ports (10000). CONTROL=1 leaves a script's trigger out.
"""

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
from pathlib import Path

import jars

CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("BASE_PORT", 10000))
JAVA = os.path.join(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
JDBC, ADBC = "jdbc", "adbc"


def until(condition, what, seconds=120):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            raise TimeoutError(what)
        time.sleep(0.2)


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def plain_duckdb(*statements):
    """The last statement's rows, from a DuckDB with no fedcat in it."""
    import duckdb

    with duckdb.connect() as db:
        db.execute("SET threads = 2; CREATE SCHEMA n")
        for statement in statements:
            db.execute(statement)
        return [dict(zip([column[0] for column in db.description], row)) for row in db.fetchall()]


class Rig:
    def __init__(self):
        self.dir, self.children = tempfile.mkdtemp(prefix="fedcat-"), []
        self.server_url = f"grpc://127.0.0.1:{PORT + 5}"
        self.env = {name: value for name, value in os.environ.items() if name != "FEDCAT_SQL_URL"}
        self.env.update(
            FEDCAT_URL=f"http://127.0.0.1:{PORT}", FEDCAT_JAVA_OPTS=f"-Xmx1g -XX:ActiveProcessorCount=4 -Djava.io.tmpdir={self.dir}"
        )

    def start(self):
        self.run("cluster", "up", "--dir", self.dir + "/cluster", "--nodes", "1", "--base-port", str(PORT), "--heap", "256m")

    def stop(self):
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        self.run("cluster", "down", "--dir", self.dir + "/cluster", check=False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *arguments, input="", check=True, timeout=170):
        done = subprocess.run(["bin/fedcat", *arguments], input=input, text=True, capture_output=True, env=self.env, timeout=timeout)
        if check and done.returncode:
            raise RuntimeError(f"fedcat {' '.join(arguments)[:300]}: {done.stderr}")
        return done

    def spawn(self, *arguments):
        """Starts a command. Its output is in the file `log` of what is returned."""
        log = Path(tempfile.mkstemp(dir=self.dir, suffix=".log")[1])
        with log.open("w") as out:
            child = subprocess.Popen(
                ["bin/fedcat", *arguments], stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=self.env, start_new_session=True
            )
        child.log = log
        self.children.append(child)
        return child

    def serve(self, *options):
        """Starts a SQL server, which sql() uses from now on."""
        server = self.spawn("sql-server", "--listen", f"127.0.0.1:{PORT + 5}", "--query-threads", "2", *options)
        until(lambda: listens(PORT + 5), "the SQL server did not start")
        self.env["FEDCAT_SQL_URL"] = self.server_url
        return server

    def create(self, table, **columns):
        """The first column is the key. No row moves by itself."""
        at = f"{self.dir}/{table}"
        self.run(
            "table",
            "create",
            "-f",
            "-",
            input=json.dumps(
                {
                    "table": table,
                    "columns": [{"name": n, "type": t, "key": i == 0} for i, (n, t) in enumerate(columns.items())],
                    "sources": [
                        {"name": "log", "kind": "log", "lanes": 2, "location": at + "/log"},
                        {"name": "rows", "kind": "rows", "lanes": 2, "location": at + "/rows"},
                        {"name": "files", "kind": "files", "location": at + "/files"},
                    ],
                }
            ),
        )

    def ingest(self, table, rows, source="log"):
        self.run("ingest", table, "--source", source, input="".join(json.dumps(row) + "\n" for row in rows))

    def sql(self, script, *options):
        return [json.loads(line) for line in self.run("sql", "--json", *options, input=script).stdout.splitlines()]

    def attempt(self, script, *options):
        """As sql(), for what may be refused."""
        done = self.run("sql", "--json", *options, input=script, check=False)
        print(f"{script[:200]}\n  exit {done.returncode}: {(done.stdout + done.stderr).strip()[:400]}")
        return done

    def java(self, driver, imports, body, zone="UTC", timeout=170):
        """Runs the body of a main method, and returns the lines that it printed."""
        source = Path(tempfile.mkdtemp(dir=self.dir), "Main.java")
        source.write_text(
            "".join(f"import {name};\n" for name in imports)
            + "public class Main { public static void main(String[] arguments) {\n"
            + "try {\n%s\n} catch (Throwable e) { e.printStackTrace(); System.exit(1); }\nSystem.exit(0); } }" % body
        )
        done = subprocess.run(
            [
                JAVA,
                "-Xmx512m",
                "-XX:ActiveProcessorCount=2",
                "-XX:TieredStopAtLevel=1",
                "-Dfile.encoding=UTF-8",
                "-Duser.timezone=" + zone,
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-cp",
                jars.class_path(driver),
                source,
            ],
            text=True,
            capture_output=True,
            timeout=timeout,
        )
        print(done.stdout, end="")
        if done.returncode:
            raise RuntimeError(done.stderr[:3000])
        return done.stdout.splitlines()

    def jdbc(self, body, zone="UTC", properties="", **options):
        """In the body, `url` is the address as the manual gives it, and `jdbc` is a connection."""
        return self.java(
            JDBC,
            ["java.sql.*", "java.time.*", "java.math.*"],
            f"""
            String url = "jdbc:arrow-flight-sql://127.0.0.1:{PORT + 5}?useEncryption=false&fedcat-autocommit=always{properties}"
                    + "&fedcat-jvm-zone=" + ZoneId.systemDefault();
            Connection jdbc = DriverManager.getConnection(url);
            {body}""",
            zone,
            **options,
        )

    def adbc(self, body, **options):
        """In the body, `adbc` is a connection, and `memory` is its allocator."""
        imports = [
            "java.util.*",
            "org.apache.arrow.adbc.core.*",
            "org.apache.arrow.adbc.driver.flightsql.*",
            "org.apache.arrow.memory.*",
            "org.apache.arrow.vector.*",
        ]
        return self.java(
            ADBC,
            imports,
            f"""
            Map<String, Object> settings = new HashMap<>();
            AdbcDriver.PARAM_URI.set(settings, "{self.server_url}");
            settings.put(FlightSqlConnectionProperties.RPC_CALL_HEADER_PREFIX + "fedcat-autocommit", "always");
            RootAllocator memory = new RootAllocator();
            AdbcConnection adbc = new FlightSqlDriver(memory).open(settings).connect();
            {body}""",
            **options,
        )


def main(check):
    """`check` takes a rig, and returns whether all was right, and a sentence that says what was expected and got."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig()
    try:
        rig.start()
        right, sentence = check(rig)
        code = 0 if right else 1
    except Exception as failure:
        traceback.print_exc()
        code, sentence = 2, "Cannot tell: " + " ".join(str(failure).split())[:300]
    finally:
        rig.stop()
    print(sentence, flush=True)
    sys.exit(code)
