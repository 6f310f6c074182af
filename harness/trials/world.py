"""What the trials share: catalogs and services as processes, tables with a ledger, faults of voters, and the record."""

import base64
import collections
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time

HERE = os.path.dirname(os.path.abspath(__file__))
ROWS = os.path.join(HERE, "..", "rows")
sys.path += [ROWS, os.path.abspath("python")]
import servers
import system
from record import History


def until(condition, seconds=90, pause=0.2):
    """The first true value of the condition, or None when the time is up."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(pause)
    return value or None


def need(value, why):
    """A step of the set-up. If it fails, the trial cannot tell."""
    if not value:
        raise RuntimeError(str(why)[:1500])
    return value


def listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class World(system.System):
    """Takes the ports from base to base + 199."""

    def __init__(s, directory, base, rng):
        super().__init__(directory, base, retention=3, claim=4)
        s.rng, s.h, s.serial, s.ports = rng, History(directory + "/history.jsonl"), itertools.count(1), itertools.count(base + 40)
        s.jars = system.jars()
        for d in ("logs", "classes", "witness", "input", "stores", "driver"):
            os.makedirs(f"{s.dir}/{d}")
        version = re.search(r"JDBC (\d[\d.]*\d)", open("docs/sql-server.md").read())[1]
        with open(s.dir + "/driver/pom.xml", "w") as f:
            f.write(
                "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version><dependencies><dependency>"
                f"<groupId>org.apache.arrow</groupId><artifactId>flight-sql-jdbc-driver</artifactId><version>{version}</version>"
                "<exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency></dependencies></project>"
            )
        maven = subprocess.Popen(
            [servers.MAVEN, "-B", "-q", "-f", f.name, f"-Dmdep.outputFile={s.dir}/driver/cp", "dependency:build-classpath"]
        )
        subprocess.run(
            [
                system.JDK + "javac",
                "-proc:none",
                "-nowarn",
                "-d",
                s.dir + "/classes",
                "-cp",
                s.jars + "/*",
                ROWS + "/Client.java",
                HERE + "/Drivers.java",
                HERE + "/OwnerTable.java",
            ],
            check=True,
        )
        need(maven.wait() == 0, "no JDBC driver")
        s.env["FEDCAT_STORES_FILE"] = s.write("stores.json", {})

    def start_servers(s):
        s.proxy = subprocess.Popen([sys.executable, ROWS + "/proxy.py"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        s.links(servers.start(s))
        need(s.proxy.stdout.readline() and until(lambda: listening(s.base + 30) and listening(s.base + 33)), "no Kafka or PostgreSQL")
        s.kafka, s.postgres = f"127.0.0.1:{s.base + 32}", f"postgresql://127.0.0.1:{s.base + 34}/"

    def start_client(s):
        client = system.Warm(s, "admin", "900m")
        client.command[-2:] = [client.command[-2] + ":" + open(s.dir + "/driver/cp").read(), "Drivers"]
        s.add(client)

    def unique(s, prefix):
        return f"{prefix}{next(s.serial)}"

    def write(s, name, value):
        with open(os.open(f"{s.dir}/input/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as f:
            f.write(value if isinstance(value, str) else json.dumps(value))
        return f"{s.dir}/input/{name}"

    def call(s, within=150, **request):
        if not s.all["admin"].alive():
            s.all["admin"].start()
        t0, reply = s.h.now(), s.all["admin"].call(within, **request)
        s.h.add("call", t0=t0, request=repr(request)[:1000], reply=repr(reply)[:1500])
        return reply

    def must(s, **request):
        reply = s.call(**request)
        return need("error" not in reply and reply, reply)

    def cli(s, *arguments, within=150):
        return {"exit": None, "out": "", "err": "", **s.call(within, op="cli", args=[*map(str, arguments)])}

    def expect(s, promise, held, what, evidence=None):
        s.h.add("verdict", promise=promise, held=bool(held), what=what, evidence=None if held else repr(evidence)[:1500])
        return held


class Catalog:
    def __init__(s, w, voters=3, replicas=0, security=None, heap="400m", ports=None, restore=(), **settings):
        s.w, s.id, s.secured = w, w.unique("c"), security is not None
        s.names = [f"{s.id}n{i}" for i in range(voters)] + [f"{s.id}r{i}" for i in range(replicas)]
        s.voters, s.ports = s.names[:voters], ports or [(next(w.ports), next(w.ports)) for _ in s.names]
        s.http, s.peer = ({n: p[i] for n, p in zip(s.names, s.ports)} for i in (0, 1))
        s.member = {n: f"{n}@127.0.0.1:{s.http[n]}:{s.peer[n]}" for n in s.names}
        s.url = {n: f"http{'s' * s.secured}://127.0.0.1:{s.http[n]}" for n in s.names}
        s.urls, s.secrets, s.keys, s.tls = ",".join(s.url[n] for n in s.voters), f"{w.dir}/{s.id}-secrets", {}, None
        if s.secured:
            need(w.cli("security", "init", "--dir", s.secrets, "--cluster", s.id, *s.member.values())["exit"] == 0, "no certificates")
            s.keys["operator"], s.ca = open(s.secrets + "/operator.secret").read().strip(), s.secrets + "/ca.pem"
            s.tls = ssl.create_default_context(cafile=s.ca)
        for n in s.names:
            os.makedirs(f"{w.dir}/witness/{n}")
            config = dict(
                cluster=s.id,
                member=s.member[n],
                data_dir=f"{w.dir}/{n}",
                peers=[s.member[v] for v in s.voters],
                replica=n not in s.voters,
                witness_dir=f"{w.dir}/witness/{n}",
                **{"retention_ms": w.retention * 1000, "election_timeout_ms": 800, **settings},
            )
            if s.secured:
                config["security"] = dict(
                    certificate=f"{s.secrets}/node-{n}.pem",
                    private_key=f"{s.secrets}/node-{n}.key",
                    authority=s.ca,
                    operator_keys=s.secrets + "/operators.sha256",
                    **{"replicas": [s.member[r] for r in s.names[voters:]], **security},
                )
            path = w.write(n + ".json", config)
            if n in s.voters:
                reply = w.cli(*(("backup", "restore", *restore) if restore else ("cluster", "found")), "--config", path)
                need(reply["exit"] == 0, reply)
        for n in s.names:  # on the garbage collector that the launcher chooses
            options = f"FEDCAT_JAVA_OPTS=-Xmx{heap if n in s.voters else '128m'} -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
            w.add(system.Process(w, n, ["env", options, system.FEDCAT, "server", "--config", f"{w.dir}/input/{n}.json"]))
        s.serving()

    def __enter__(s):
        return s

    def __exit__(s, *_):
        s.stop()

    def stop(s, *names):
        for n in names or s.names:
            s.w.all[n].stop()

    def start(s, *names):
        for n in names:
            s.w.all[n].start()

    def serving(s, *names):
        need(
            until(lambda: all(s.ask("GET", "/readyz", node=n)[0] == s.ask("GET", "/v1/clock", node=n)[0] == 200 for n in names or s.names)),
            "the catalog does not serve",
        )

    def ask(s, method, path, body=None, who="operator", node=None, port=None, timeout=20, headers={}):
        """One attempt. Returns the status, or 0 if no reply came, and the body. `who` is a principal or a credential."""
        address = "127.0.0.1", port or s.http[node or s.w.rng.choice(s.voters)]
        connection = (
            http.client.HTTPSConnection(*address, context=s.tls, timeout=timeout)
            if s.secured
            else http.client.HTTPConnection(*address, timeout=timeout)
        )
        credential = {"Authorization": "Bearer " + s.keys.get(who, who)} if s.secured and who else {}
        t0 = s.w.h.now()
        try:
            connection.request(
                method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json", **credential, **headers}
            )
            response = connection.getresponse()
            status, reply = response.status, response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            status, reply = 0, repr(error)
        finally:
            connection.close()
        s.w.h.add("call", t0=t0, request=f"{who} {address[1]} {method} {path} {body}"[:1000], status=status, reply=reply[:500])
        return status, json.loads(reply) if reply.startswith("{") else reply

    def decided(s, method, path, body=None, **options):
        """Attempts, under one id, until a node gives an answer."""
        if method == "POST" and "port" not in options:
            options["headers"] = {"Idempotency-Key": f"{s.decided('GET', '/v1/clock')[1]['clock_ms']}-{s.w.unique('r')}"}
        return need(until(lambda: (answer := s.ask(method, path, body, **options))[0] not in (0, 503) and answer), f"no answer to {path}")

    def saved(s, path, body, **options):
        status, reply = s.decided("POST", path, body, **options)
        return need(status == 200 and reply["receipt"], reply)

    def commit(s, *changes, **options):
        return s.saved("/v1/commits", dict(author="trial", changes=changes), **options)

    def principal(s, who, *grants, **key):
        s.keys[who] = "fedcat_key_" + base64.urlsafe_b64encode(os.urandom(32)).decode().rstrip("=")
        s.saved(
            "/v1/access",
            dict(
                add_keys=[dict(sha256=hashlib.sha256(s.keys[who].encode()).hexdigest(), principal=who, **key)],
                add_grants=[dict(to=who, privilege=g.split()[0], scope=g.split()[1]) for g in grants],
            ),
        )

    def options(s, who="operator"):
        return (
            ["--catalog", s.urls]
            + (["--ca-file", s.ca] if s.secured else [])
            + (["--credential-file", s.w.write(s.w.unique("secret"), s.keys[who])] if s.secured and who else [])
        )

    def cli(s, *arguments, who="operator", within=150):
        return s.w.cli(*arguments, *s.options(who), "--timeout", "60s", within=within)

    def do(s, *arguments):
        reply = s.cli(*arguments)
        return need(reply["exit"] == 0 and reply, (arguments, reply))["out"]

    def service(s, *arguments, port=None, who=None):
        process = s.w.fedcat(s.w.unique(arguments[0]), *arguments, *s.options(who), heap="600m")
        need(not port or until(lambda: listening(port) or not process.alive()) and process.alive(), f"{process.name} did not start")
        return process

    def past_the_horizon(s):
        version = s.decided("GET", "/v1/clock")[1]["version"]
        need(until(lambda: s.decided("GET", "/v1/clock")[1]["horizon"] >= version), "the horizon does not move")

    @contextlib.contextmanager
    def weather(s):
        """Meanwhile, one node after another is killed or frozen."""
        over, failed = threading.Event(), []

        def deal():
            try:
                while not over.wait(s.w.rng.uniform(0.5, 3)):
                    n, number = s.w.rng.choice(s.names), s.w.rng.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP])
                    s.w.expect(27, s.w.all[n].alive(), "no node ends by itself", n)
                    s.w.h.add("fault", node=n, signal=number.name)
                    s.w.all[n].stop() if number == signal.SIGKILL else s.w.all[n].send(number)
                    over.wait(s.w.rng.uniform(0.2, 2.5))
                    s.w.all[n].send(signal.SIGCONT) if s.w.all[n].alive() else s.start(n)
                    s.serving()
            except RuntimeError as error:
                failed.append(error)

        thread = threading.Thread(target=deal, daemon=True)
        thread.start()
        try:
            yield
        finally:
            over.set()
            thread.join()
        s.w.expect(31, not failed, "the catalog serves after each fault", failed)


class Table:
    """A table of (id, note), and the rows that were acknowledged."""

    def __init__(s, c, name=None, columns=(("id", "long"), ("note", "string")), lanes=1, start=None, move=None, **where):
        s.c, s.w, s.rows = c, c.w, {}
        s.name = name or c.w.unique("t.t")
        s.home = f"{c.w.dir}/stores/{s.name.replace('.', '/')}"
        s.where = {kind: where.get(kind, f"{s.home}/{kind}") for kind in ("log", "rows", "files")}
        sources = [dict(name=k, kind=k, location=at, **({} if k == "files" else {"lanes": lanes})) for k, at in s.where.items()]
        if start:
            sources[0]["start"] = start
        if move:
            sources[0]["move"], sources[1]["move"] = (dict(to=to, leave="0s", every="1s") for to in ("rows", "files"))
        c.do(
            "table",
            "create",
            "-f",
            s.w.write(
                s.w.unique("table"), dict(table=s.name, columns=[dict(name=n, type=t, key=n == "id") for n, t in columns], sources=sources)
            ),
        )

    def fresh(s, count):
        return {i: f"{s.name}-{i}-{s.w.rng.getrandbits(40):x}" for i in itertools.islice(s.w.serial, count)}

    def offer(s, records, source="log"):
        return s.c.cli(
            "ingest", s.name, s.w.write(s.w.unique("rows") + ".jsonl", "".join(json.dumps(r) + "\n" for r in records)), "--source", source
        )

    def ingest(s, count=20, source="log"):
        rows = s.fresh(count)
        reply = s.offer([dict(id=i, note=note) for i, note in rows.items()], source)
        need(reply["exit"] == 0, reply)
        s.rows.update(rows)
        return rows

    def everywhere(s, count=20):
        s.ingest(count)
        s.move("log", "files")
        s.ingest(count, "rows")
        s.ingest(count)
        return s

    def move(s, source, to):
        s.c.do("mover", s.name, "--from", source, "--to", to, "--leave", "0s", "--once")

    def collect(s):
        s.c.past_the_horizon()
        return s.c.cli("collector", s.name, "--once")

    def scan(s, *options, where="true"):
        """Its rows in order, or the error as a text."""
        reply = s.c.cli("sql", "--local", "--threads", 1, "--json", *options, f"SELECT id, note FROM {s.name} WHERE {where} ORDER BY id")
        need(reply["exit"] is not None, reply)
        return [(r["id"], r["note"]) for r in map(json.loads, reply["out"].splitlines())] if reply["exit"] == 0 else reply["err"]

    def holds(s, promise, what, *options, rows=None, or_fails=False, where="true"):
        found, due = s.scan(*options, where=where), sorted((s.rows if rows is None else rows).items())
        if isinstance(found, str):
            s.w.h.add("count", what=f"{promise}: scans that failed with an error")
            return s.w.expect(promise, or_fails, what, found)
        surplus, missing = collections.Counter(found) - collections.Counter(due), set(due) - set(found)
        return s.w.expect(
            promise,
            found == due,
            what,
            dict(table=s.name, surplus=list(surplus)[:5], missing=list(missing)[:5], found=len(found), due=len(due)),
        )


def files_under(directory):
    paths = (os.path.join(d, name) for d, _, names in os.walk(directory) for name in names)
    return {p: hashlib.sha256(open(p, "rb").read()).hexdigest() for p in sorted(paths)}
