"""What the scripts share: a catalog of one node, and stores in a temporary directory.

Run a script from the root of a checkout. It exits with 1 if the bug shows, 0 if not, and 2 if it cannot tell.
CONTROL=1 leaves the trigger out. BASE_PORT is the first of ten loopback ports: 23000 plus ten times the script's number, unless set.
REUSE=1 uses the catalog and the broker that already run on those ports, with a table and a topic of its own.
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

CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("BASE_PORT") or 23000 + 10 * int(os.path.basename(sys.argv[0])[:2]))
WORK = tempfile.mkdtemp(prefix="leads-")
URL = f"http://127.0.0.1:{PORT}"
JAVA = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Djava.io.tmpdir=" + WORK
ENV = {k: v for k, v in os.environ.items() if not k.startswith("FEDCAT_") or k == "FEDCAT_BUILD_DIR"}
ENV.update(FEDCAT_URL=URL, FEDCAT_JAVA_OPTS=JAVA + " -Xmx512m")
REUSE = os.environ.get("REUSE") == "1"
T = f"shop.t{os.getpid()}"
_undo = []


def fedcat(*args, stdin="", must=True, timeout=150, **env):
    done = subprocess.run(["bin/fedcat", *map(str, args)], input=stdin, env={**ENV, **env}, text=True, capture_output=True, timeout=timeout)
    print(
        f"$ fedcat {' '.join(map(str, args))} [{done.returncode}]\n{(done.stdout + done.stderr)[:900]}".replace(WORK + "/", "").rstrip(),
        flush=True,
    )
    if must and done.returncode:
        raise RuntimeError(f"fedcat {args} exited with {done.returncode}: {done.stdout[-900:]}{done.stderr[-900:]}")
    return done


def spawn(*command, **env):
    """Starts a process that ends with the script. Its output() is what it has printed."""
    log = tempfile.NamedTemporaryFile(dir=WORK, suffix=".out", delete=False)
    process = subprocess.Popen(list(map(str, command)), env={**ENV, **env}, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    process.output = lambda: open(log.name, errors="replace").read()
    _undo.append(lambda: (process.kill(), process.wait()))
    return process


def start(*args, **env):
    return spawn("bin/fedcat", *args, **env)


def start_and_pause_at(step, *args):
    """Starts a worker, and sends it SIGSTOP as soon as it logs the step."""
    process = subprocess.Popen(
        ["bin/fedcat", *args], env={**ENV, "FEDCAT_LOG": "DEBUG"}, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    _undo.append(lambda: (process.kill(), process.wait()))
    need(any(f" {step}: " in line for line in process.stderr), f"the worker did not log '{step}'")
    process.send_signal(signal.SIGSTOP)
    return process


def resume_to_its_end(process):
    process.send_signal(signal.SIGCONT)
    process.communicate(timeout=90)


def stop(process):
    process.terminate()
    process.wait(60)


def catalog(retention="10m", *options, name="cluster"):
    if REUSE:
        return
    _undo.append(lambda: catalog_down(name))
    fedcat(
        "cluster", "up", "--dir", f"{WORK}/{name}", "--nodes", 1, "--base-port", PORT, "--heap", "256m", "--retention", retention, *options
    )


def catalog_down(name="cluster"):
    fedcat("cluster", "down", "--dir", f"{WORK}/{name}", must=False)


def backup():
    fedcat("backup", "create", WORK + "/backup")


def restore(retention="10m"):
    catalog_down()
    catalog(retention, "--restore", WORK + "/backup", name="restored")
    fedcat("backup", "check")


def copy_disk(back=False):
    """Copies the voter's disk, or puts that copy back, as in a reboot."""
    catalog_down()
    disk, copy = glob.glob(WORK + "/cluster/*/data")[0], WORK + "/old-disk"
    put_back(copy, disk) if back else shutil.copytree(disk, copy)
    fedcat("cluster", "up", "--dir", WORK + "/cluster")


def put_back(copy, directory):
    shutil.rmtree(directory)
    shutil.copytree(copy, directory)


def changes():
    """The new rows of the table. None if the cursor is refused."""
    done = fedcat("changes", T, WORK + "/cursor", "--advance", "--json", must=False)
    return None if done.returncode else sorted(rows_of(done))


def version():
    return json.loads(fedcat("clock", "--json").stdout)["version"]


def source(kind, table=T, **more):
    return {
        "name": kind,
        "kind": kind,
        "location": f"{WORK}/stores/{table}/{more.get('name', kind)}",
        **({} if kind == "files" else {"lanes": 1}),
        **more,
    }


def create(columns, *sources, table=T, **more):
    """Columns are written as 'id:long note:string', and the first is the key. A source is a kind, or a whole entry."""
    columns = [dict(zip(["name", "type"], each.split(":")), key=i == 0) for i, each in enumerate(columns.split())]
    sources = [source(each, table) if isinstance(each, str) else each for each in sources]
    fedcat("table", "create", "-f", "-", stdin=json.dumps(dict(table=table, columns=columns, sources=sources, **more)))


def lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def write(name, text):
    with open(f"{WORK}/{name}", "w") as out:
        out.write(text)
    return out.name


def ingest(rows, into="log", table=T, **more):
    return fedcat("ingest", table, "--source", into, stdin=lines(rows), **more)


def move(origin="log", to="files", table=T, **more):
    return fedcat("mover", table, "--from", origin, "--to", to, "--leave", "0s", "--every", "0s", "--once", **more)


def rows_of(done):
    return [list(json.loads(line).values()) for line in done.stdout.splitlines()]


def sql(query, *options):
    return rows_of(fedcat("sql", "--json", *options, query))


def answer(query, *options):
    """The rows, or the error as text."""
    done = fedcat("sql", "--json", *options, query, must=False)
    return "error: " + " ".join(done.stderr.split())[-300:] if done.returncode else rows_of(done)


def within(seconds, condition):
    end = time.time() + seconds
    while not (met := condition()) and time.time() < end:
        time.sleep(0.3)
    return met


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


def verdict(is_right, expected, got):
    return int(not is_right), f"Expected {expected}; got {got}."


def run(case):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    code, sentence = 2, "Expected the steps to run to their end; got an error, so this cannot tell."
    try:
        code, sentence = case()
    except BaseException:
        traceback.print_exc()
    for undo in reversed(_undo):
        undo()
    shutil.rmtree(WORK, ignore_errors=True)
    print(sentence.replace(WORK + "/", ""), flush=True)
    os._exit(code)
