"""What the scripts here share: a catalog of one node and local stores, in a temporary directory.

Run a script from the root of a checkout. It exits with 1 if the bug shows, 0 if not, and 2 if it cannot tell.
CONTROL=1 leaves the trigger out. Script NN uses the ports from 12000 + 20 * NN on. It needs pyarrow.
"""

import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

TRIGGER = os.environ.get("CONTROL") != "1"
WORK = tempfile.mkdtemp(prefix="fedcat-recovery-")
PORT = 12000 + 20 * int(os.path.basename(sys.argv[0])[:2])
T = "shop.orders"
ENV = {k: v for k, v in os.environ.items() if not k.startswith("FEDCAT_") or k == "FEDCAT_BUILD_DIR"}
ENV["FEDCAT_JAVA_OPTS"] = f"-Xmx768m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={WORK} " + os.environ.get(
    "FEDCAT_JAVA_OPTS", ""
)
ENV["FEDCAT_URL"] = f"http://127.0.0.1:{PORT}"
_ports, _running, children = {}, set(), []


def at(name):
    return f"{WORK}/{name}"


def fedcat(*args, stdin="", must=True):
    done = subprocess.run(["bin/fedcat", *map(str, args)], input=stdin, env=ENV, text=True, capture_output=True, timeout=150)
    done.said = (done.stdout + done.stderr).strip().replace(WORK + "/", "")
    print(f"$ fedcat {' '.join(map(str, args))}  [{done.returncode}]".replace(WORK + "/", ""))
    if done.said and (done.returncode or args[0] not in ("cluster", "claim", "clock")):
        print("    " + done.said[:900].replace("\n", "\n    "), flush=True)
    if must and done.returncode:
        raise RuntimeError(f"fedcat {args[0]} exited with {done.returncode}")
    return done


def works(*args, **more):
    return fedcat(*args, must=False, **more).returncode == 0


# Catalogs


def up(name="first", *options):
    """Starts the catalog of this name unless it runs. Later commands go to it."""
    new = name not in _ports
    port = _ports.setdefault(name, PORT + 4 * len(_ports))
    ENV["FEDCAT_URL"] = f"http://127.0.0.1:{port}"
    if name not in _running:
        _running.add(name)
        settings = ["--nodes", 1, "--base-port", port, "--heap", "256m", "--retention", "5s", *options]
        fedcat("cluster", "up", "--dir", at(name), *(settings if new else []))


def down(name="first"):
    fedcat("cluster", "down", "--dir", at(name))
    _running.discard(name)


def backup(name="backup", *options):
    fedcat("backup", "create", at(name), *options)


def restore(name="backup", into="second"):
    for old in list(_running):
        down(old)
    up(into, "--restore", at(name))


def copy_disk():
    down()
    copy(glob.glob(at("first/*/data"))[0], at("old-disk"))
    up()


def put_disk_back():
    """As if the voter's machine rebooted with the disk of copy_disk(). 'cluster down' ends its witness."""
    down()
    put_back(at("old-disk"), glob.glob(at("first/*/data"))[0])
    up()


def go_on(claims=1):
    """Work on another table uses up tokens and versions, until the horizon has passed all before it."""

    def clock():
        return json.loads(fedcat("clock", "--json").stdout)

    other = f"other.t{time.time_ns()}"
    create("log", table=other, log={"location": at(other), "lanes": claims})
    first = clock()["version"]
    for lane in range(claims):
        fedcat("claim", "acquire", other, "log", "write", "--lanes", lane)
    time.sleep(5)
    until(lambda: clock()["horizon"] >= first)


def until(condition, seconds=60):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            raise TimeoutError()
        time.sleep(0.5)


# Tables


def source(kind, **more):
    return {"name": kind, "kind": kind, "location": at(kind), **({} if kind == "files" else {"lanes": 1}), **more}


def create(*kinds, table=T, columns="id:long:key v:string", **settings):
    """Each source is named for its kind, and so is its directory."""
    fedcat(
        "table",
        "create",
        "-f",
        "-",
        stdin=json.dumps(
            {
                "table": table,
                "columns": [{"name": p[0], "type": p[1], "key": len(p) > 2} for p in (c.split(":") for c in columns.split())],
                "sources": [source(kind, **settings.get(kind, {})) for kind in kinds],
            }
        ),
    )


def attach(entry, *options):
    return works("table", "attach", T, "-f", "-", *options, stdin=json.dumps(entry))


def _rows(rows):
    return [row if isinstance(row, dict) else {"id": row, "v": f"v{row}"} for row in rows]


def ingest(rows, into="log", table=T):
    """A row is a dictionary, or a number N for the id N and the value vN."""
    fedcat("ingest", table, "--source", into, stdin="".join(json.dumps(row) + "\n" for row in _rows(rows)))


def load(rows, must=True):
    rows = _rows(rows)
    path = at(f"from-{rows[0]['id']}.csv")
    with open(path, "w") as out:
        out.writelines(",".join(map(str, line)) + "\n" for line in [rows[0].keys(), *(row.values() for row in rows)])
    return fedcat("load", T, path, must=must)


def move(out_of="log", to="files"):
    fedcat("mover", T, "--from", out_of, "--to", to, "--leave", "0s", "--every", "0s", "--once")


def sql(text):
    return [tuple(json.loads(line).values()) for line in fedcat("sql", "--json", text).stdout.splitlines()]


def ids(table=T):
    """The table's ids, or the error as text."""
    done = fedcat("sql", "--json", f"SELECT coalesce(string_agg(id, ' ' ORDER BY id), '') AS ids FROM {table}", must=False)
    return f"the error '{done.said[:160]}'" if done.returncode else [int(n) for n in json.loads(done.stdout)["ids"].split()]


def export(*columns):
    """For each directory of an export, its sorted ids, or these columns. 'ok' says whether the command succeeded."""
    import pyarrow.parquet

    into = tempfile.mkdtemp(dir=WORK)
    found = {"ok": works("backup", "export", T, into)}
    for name in ("missing", "other", "deleted"):
        rows = [row for file in glob.glob(f"{into}/{name}/*.parquet") for row in pyarrow.parquet.ParquetFile(file).read().to_pylist()]
        found[name] = (
            sorted((tuple(row.get(c) for c in columns) for row in rows), key=str) if columns else sorted(row["id"] for row in rows)
        )
    print("    exported:", found)
    return found


# Stores


def files(pattern="data/*.parquet", store="files"):
    return set(glob.glob(f"{at(store)}/fedcat/*/{pattern}"))


def copy(directory, to, without=()):
    shutil.copytree(directory, to, ignore=shutil.ignore_patterns(*without))


def put_back(old, directory):
    shutil.rmtree(directory)
    copy(old, directory)


def relocate_files(old="files", new="new-files"):
    """As docs/stores.md says."""
    copy(at(old), at(new), without=("data", "cache"))
    fedcat("table", "relocate", T, "files", at(new))


def unmount(store):
    os.rename(at(store), at(store + ".volume"))
    os.mkdir(at(store))


def mount(store):
    shutil.rmtree(at(store))
    os.rename(at(store + ".volume"), at(store))


def run(case):
    """The case returns whether all was right, what it expected and what it got."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code, last = 2, "Cannot tell: a step before the verdict failed."
    try:
        up()
        right, expected, got = case()
        code, last = int(not right), " ".join(f"Expected {expected}; got {got}.".split())
    except Exception:
        traceback.print_exc()
    finally:
        for child in children:
            child.kill()
        for name in _running:
            subprocess.run(["bin/fedcat", "cluster", "down", "--dir", at(name)], env=ENV, capture_output=True)
        shutil.rmtree(WORK, ignore_errors=True)
    print(last, flush=True)
    os._exit(code)
