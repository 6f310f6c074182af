"""A catalog of one node, a pool and a front, on stores in a temporary directory. All tests of a process share them."""

import atexit
import functools
import itertools
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import fedcat
from pyiceberg.avro.codecs import KNOWN_CODECS
from pyiceberg.catalog import load_catalog
from pyiceberg.catalog.sql import SqlCatalog

FEDCAT = os.environ.get("FEDCAT", str(Path(__file__).resolve().parents[2] / "bin/fedcat"))
PATIENCE_S = 240
Row = dict[str, Any]
del KNOWN_CODECS["snappy"]  # PyIceberg comes without it.


def until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.2)
    raise TimeoutError(what)


class Rig:
    def __init__(self, java_options: str = "") -> None:
        self._scratch = tempfile.TemporaryDirectory(prefix="fedcat-readers-")
        self._children: list[subprocess.Popen[bytes]] = []
        self._numbers = itertools.count()
        self.dir = Path(self._scratch.name)
        self._env = {name: value for name, value in os.environ.items() if name not in ("FEDCAT_URL", "FEDCAT_SQL_URL")}
        if java_options:
            self._env["FEDCAT_JAVA_OPTS"] = f"{self._env.get('FEDCAT_JAVA_OPTS', '')} {java_options}"
        atexit.register(self._stop)
        printed = self.run("cluster", "up", "--dir", self.dir / "cluster", "--nodes", "1", "--heap", "256m")
        self._env.update(re.findall(r"^export (FEDCAT_URL)='?(.*?)'?$", printed, re.MULTILINE))
        printed_by_front = self.dir / "front.txt"
        self._children.append(subprocess.Popen([FEDCAT, "workers"], env=self._env, stdout=subprocess.DEVNULL))
        with printed_by_front.open("wb") as out:
            self._children.append(subprocess.Popen([FEDCAT, "iceberg-rest", "--port", "0"], env=self._env, stdout=out))
        until(lambda: "\n" in printed_by_front.read_text(), "the front did not print its address")
        self.url: str = re.findall(r"http://[\d.]+:\d+", printed_by_front.read_text())[0]
        until(lambda: urllib.request.urlopen(self.url + "/v1/config").read(), "the front did not start")
        self.catalog = fedcat.Client(self._env["FEDCAT_URL"], name="readers", timeout=60)
        allowed = {f"header.fedcat-{each}": "allow" for each in ("negative-zero", "null-lists")}
        self.front = load_catalog("front", type="rest", uri=self.url, **allowed)
        self.plain_uri = f"sqlite:///{self.dir}/plain.db"
        self.plain = SqlCatalog("plain", uri=self.plain_uri, warehouse=f"file://{self.dir}/plain")
        self.plain.create_namespace("plain")

    def attempt(self, *arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
        command = [FEDCAT, *map(str, arguments)]
        return subprocess.run(command, input=stdin, env=self._env, encoding="utf-8", capture_output=True, timeout=PATIENCE_S)

    def run(self, *arguments: object, stdin: str = "") -> str:
        done = self.attempt(*arguments, stdin=stdin)
        assert done.returncode == 0, f"fedcat {arguments}: {done.stderr}"
        return done.stdout

    def create(self, name: str, columns: dict[str, str], **definition: object) -> str:
        """The first column is the key. No row moves until it is told to. The name gets a number, since tests share the catalog."""
        name = f"{name}_{next(self._numbers)}"
        lanes: dict[str, Row] = {"log": {"lanes": 2}, "rows": {"lanes": 2}, "files": {}}
        self.run(
            "table",
            "create",
            "--no-check",
            "-f",
            "-",
            stdin=json.dumps(
                {
                    "table": f"t.{name}",
                    **definition,
                    "columns": [{"name": column, "type": kind, "key": i == 0} for i, (column, kind) in enumerate(columns.items())],
                    "sources": [
                        {"name": kind, "kind": kind, "location": f"{self.dir}/{name}/{kind}", **more} for kind, more in lanes.items()
                    ],
                }
            ),
        )
        return f"t.{name}"

    def ingest(self, table: str, rows: Iterable[Row]) -> None:
        self.run("ingest", table, "--source", "log", stdin="".join(json.dumps(row) + "\n" for row in rows))

    def alter(self, table: str, *edits: Row) -> None:
        self._change(table, type="alter", edits=list(edits))

    def move(self, table: str, source: str, to: str, leave_ms: int) -> None:
        self._change(table, type="set_move_policy", source=source, move={"to": to, "leave": f"{leave_ms}ms", "every": "1s"})

    def drain(self, table: str, source: str, to: str) -> None:
        self.move(table, source, to, 0)
        until(lambda: not any(self.catalog.cut(table).table.sources[source].lanes()), f"{source} did not drain")
        self._change(table, type="set_move_policy", source=source)

    def sql(self, query: str) -> list[Row]:
        return [json.loads(line) for line in self.run("sql", "--json", query).split("\n") if line]

    def _change(self, table: str, **change: object) -> None:
        self.catalog.commit({"table": table, "schema_id": self.catalog.cut(table).table.schema_id, **change}).or_raise()

    def _stop(self) -> None:
        for child in self._children:
            child.kill()
            child.wait()
        self.attempt("cluster", "down", "--dir", self.dir / "cluster")
        self._scratch.cleanup()


@functools.cache
def shared() -> Rig:
    return Rig()
