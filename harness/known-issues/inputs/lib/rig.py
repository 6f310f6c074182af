"""What the scripts share: a catalog of one node, with stores and inputs in a temporary directory.

Run a script from the root of a checkout. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell.

  CONTROL=1    leaves the trigger out
  BASE_PORT    the first of two loopback ports. By default it is 14000 plus ten times the script's number
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
FEDCAT = os.path.abspath("bin/fedcat")
WORK = Path(tempfile.mkdtemp(prefix="fedcat-inputs-"))
ENV = {k: v for k, v in os.environ.items() if not k.startswith("FEDCAT_") or k == "FEDCAT_BUILD_DIR"}
ENV.update(FEDCAT_STORE_DIR=f"{WORK}/stores", FEDCAT_JAVA_OPTS=f"-Xmx1g -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={WORK}")
_tables = []


def fedcat(*arguments, stdin="", must=True):
    """Its standard input is a text or an open file."""
    given = {"input" if isinstance(stdin, str) else "stdin": stdin}
    done = subprocess.run([FEDCAT, *map(str, arguments)], **given, env=ENV, cwd=WORK, text=True, capture_output=True, timeout=400)
    if arguments[0] in ("load", "ingest"):
        said = " ".join((done.stdout + done.stderr).split())[-400:]
        print(f"fedcat {' '.join(map(str, arguments))}: exit {done.returncode}: {said}".replace(f"{WORK}/", ""), flush=True)
    if must and done.returncode:
        raise RuntimeError(f"fedcat {arguments[0]} exited with {done.returncode}: {done.stderr[-600:]}")
    return done


def refused(*arguments, **more):
    return fedcat(*arguments, must=False, **more).returncode != 0


def table(columns):
    """A new table with a log, a row store and files. Columns are written as 'id:long port:string'."""
    name = f"inputs.t{os.getpid()}_{len(_tables)}"
    _tables.append(name)
    fedcat(
        "table",
        "create",
        "-f",
        "-",
        stdin=json.dumps(
            {
                "table": name,
                "columns": [dict(zip(("name", "type"), column.split(":", 1))) for column in columns.split()],
                "sources": [
                    {"name": kind, "kind": kind, "location": f"{name}/{kind}", **({} if kind == "files" else {"lanes": 2})}
                    for kind in ("log", "rows", "files")
                ],
            }
        ),
    )
    return name


def sql(query):
    return [list(json.loads(line).values()) for line in fedcat("sql", "--json", query).stdout.split("\n") if line]


def rows(name):
    return sql(f"FROM {name} ORDER BY ALL")


def path(name):
    """A place for an input. Its directory is made."""
    (WORK / name).parent.mkdir(parents=True, exist_ok=True)
    return WORK / name


def write(name, text):
    path(name).write_bytes(text if isinstance(text, bytes) else text.encode())
    return name


def parquet(name, **columns):
    import pyarrow
    import pyarrow.parquet

    pyarrow.parquet.write_table(pyarrow.table(columns), path(name))
    return name


def run(case):
    """The case returns what it looked at, what it expected and what it got."""
    port = int(os.environ.get("BASE_PORT") or 14000 + 10 * int(Path(sys.argv[0]).name[:2]))
    ENV["FEDCAT_URL"] = f"http://127.0.0.1:{port}"
    code, last = 2, "Expected the script to reach its check; got an error before it."
    try:
        fedcat("cluster", "up", "--dir", WORK / "cluster", "--nodes", 1, "--base-port", port, "--heap", "256m")
        what, expected, got = case()
        code, last = int(expected != got), f"Expected {what} to be {expected}; got {got}."
    except Exception:
        traceback.print_exc()
    finally:
        fedcat("cluster", "down", "--dir", WORK / "cluster", must=False)
        shutil.rmtree(WORK, ignore_errors=True)
    print(last, flush=True)
    sys.exit(code)
