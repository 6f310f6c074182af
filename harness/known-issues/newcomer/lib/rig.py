"""A local cluster in a temporary directory, driven through bin/fedcat."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
FEDCAT = str(Path("bin/fedcat").resolve())
QUICK = {"leave": "1s", "every": "1s"}


class Rig:
    """Takes the 20 ports from `port` on."""

    def __init__(self, port):
        self.port = port
        self.dir = Path(tempfile.mkdtemp(prefix="fedcat-newcomer-"))
        self.stores = self.dir / "stores"
        self.clusters = set()
        self.env = {name: value for name, value in os.environ.items() if name != "FEDCAT_SQL_URL"}
        self.env.update(
            FEDCAT_URL=f"http://127.0.0.1:{port}",
            FEDCAT_STORE_DIR=str(self.stores),
            FEDCAT_JAVA_OPTS="-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
        )

    def fedcat(self, *arguments, input=None, check=True):
        done = subprocess.run(
            [FEDCAT, *map(str, arguments)], input=input or "", text=True, capture_output=True, env=self.env, cwd=self.dir, timeout=170
        )
        print("$ fedcat", *arguments, f"-> {done.returncode}\n{(done.stdout + done.stderr)[-900:]}", flush=True)
        if check and done.returncode:
            raise RuntimeError(f"fedcat {arguments[0]} exited with {done.returncode}")
        return done

    def nodes_up(self, *options, name="cluster", check=True):
        self.clusters.add(name)
        return self.fedcat("cluster", "up", *self._shape(name), *options, check=check)

    def up(self, *options, name="cluster", check=True):
        """`up` has no option for its services' ports, but it takes those that they had before."""
        self.clusters.add(name)
        for service, url in (("iceberg-rest", f"http://127.0.0.1:{self.port + 10}"), ("sql-server", f"grpc://127.0.0.1:{self.port + 11}")):
            home = self.dir / name / "services" / service
            home.mkdir(parents=True, exist_ok=True)
            (home / "url").write_text(url + "\n")
        return self.fedcat("up", *self._shape(name), *options, check=check)

    def _shape(self, name):
        return "--dir", name, "--nodes", 1, "--base-port", self.port

    def down(self, name="cluster"):
        self.fedcat("cluster", "down", "--dir", name, check=False)

    def create(self, table, *sources):
        """A table of `id` and `v`. A source is its kind, or a pair of its kind and its move policy."""
        entries = []
        for source in sources:
            kind, move = (source, None) if isinstance(source, str) else source
            entries.append(
                {"name": kind, "kind": kind, "location": f"{table}/{kind}"}
                | ({} if kind == "files" else {"lanes": 1})
                | ({"move": move} if move else {})
            )
        columns = [{"name": "id", "type": "long", "key": True}, {"name": "v", "type": "string"}]
        self.fedcat("table", "create", "-f", "-", input=json.dumps({"table": table, "columns": columns, "sources": entries}))

    def ingest(self, table, ids, *options, **values):
        lines = "".join(json.dumps({"id": each, "v": "a"} | values) + "\n" for each in ids)
        self.fedcat("ingest", table, *options, input=lines)

    def sql(self, query):
        return [json.loads(line) for line in self.fedcat("sql", "--json", query).stdout.splitlines()]

    def get(self, path):
        with urllib.request.urlopen(f"http://127.0.0.1:{self.port}{path}", timeout=10) as reply:
            return reply.read().decode()

    def health(self, table):
        return next(each for each in json.loads(self.get("/v1/health"))["tables"] if each["name"] == table)

    def rows_in(self, table, source):
        return next(each.get("rows") for each in self.health(table)["sources"] if each["name"] == source)


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.5)
    return result


def require(condition, what):
    if not condition:
        raise RuntimeError("expected " + what)


def run(port, scenario):
    """The scenario returns whether the behaviour is right, and a sentence."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig(port)
    try:
        right, sentence = scenario(rig)
        code = 0 if right else 1
    except Exception as failure:
        traceback.print_exc()
        code, sentence = 2, f"Cannot tell: {failure}."
    finally:
        for name in rig.clusters:
            rig.down(name)
        shutil.rmtree(rig.dir, ignore_errors=True)
    print(sentence)
    sys.exit(code)
