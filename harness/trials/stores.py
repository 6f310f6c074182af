"""Promises 60 to 67 and 72, on the local stores and on Kafka and PostgreSQL, while voters fail."""

import base64
import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time

from world import HERE, Catalog, Table, files_under, need, system, until


@contextlib.contextmanager
def stage(w):
    w.start_servers()
    settings = json.load(open(w.env["FEDCAT_STORES_FILE"]))
    w.env["FEDCAT_STORES_FILE"] = w.write(
        "stores.json", {**settings, w.postgres + "hostile": {"user": "fedcat", "preferQueryMode": "simple", "autosave": "always"}}
    )
    w.start_client()
    with Catalog(w) as c, c.weather():
        yield c
    for name in ("admin", "kafka", "postgres"):
        w.all[name].stop()


def topic(w, name=None, lanes=1):
    name = name or w.unique("topic")
    need(until(lambda: "error" not in w.call(op="topic", servers=w.kafka, name=name, lanes=lanes), 30), "no topic")
    time.sleep(1)
    return name, f"kafka://{w.kafka}/{name}"


def produce(w, name, rows, commit=True):
    w.must(
        op="produce",
        servers=w.kafka,
        topic=name,
        records=[json.dumps(dict(id=i, note=n)) for i, n in rows.items()],
        commit=commit,
        pause_ms=0,
    )
    time.sleep(0.5)  # for the transaction's marker
    return rows


def first_offset(w, name):
    return w.must(op="kafka", servers=w.kafka, topic=name, what="first")["first"]


def psql(w, sql, database="postgres"):
    return w.must(op="jdbc", url=f"jdbc:postgresql://127.0.0.1:{w.base + 33}/{database}", properties={"user": "fedcat"}, sql=sql)["rows"]


def in_postgres(w, c):
    """A table with rows in PostgreSQL, and the schema of its lane there."""

    def schemas():
        return {row[0] for row in psql(w, "SELECT schemaname FROM pg_tables WHERE tablename = 'versions'")}

    before, t = schemas(), Table(c, rows=w.postgres + "postgres")
    t.ingest(10, "rows")
    return t, '"%s"' % (schemas() - before).pop()


def put_back(copy, directory):
    shutil.rmtree(directory)
    shutil.copytree(copy, directory)


def damage(w, c):
    """60: a damaged file gives the right rows or an error."""
    t = Table(c).everywhere(60)
    c.do("folder", t.name, "--once")
    t.ingest(30)
    t.move("log", "files")
    t.ingest(30)
    if w.rng.random() < 0.5:
        c.do("renderer", t.name, "--once")
    t.holds(60, "a sound table reads")
    shutil.copytree(t.home, t.home + ".sound")
    paths = [p for p in files_under(t.home) if os.path.getsize(p)]
    for _ in range(150):
        path, how = w.rng.choice(paths), w.rng.choice(["flip"] * 5 + ["cut", "zero", "remove"])
        if not os.path.exists(path):
            continue
        data = bytearray(open(path, "rb").read())
        at = w.rng.choice([i for i, byte in enumerate(data) if byte] or [0])
        if how == "flip":
            data[at] ^= 1 << w.rng.randrange(8)
        if how == "cut":
            del data[at:]
        if how == "zero":
            data[at : at + 512] = bytes(len(data[at : at + 512]))
        with open(path, "wb") as f:
            f.write(data)
        if how == "remove":
            os.remove(path)
        w.h.add("fault", path=path, how=how, offset=at)
        low = w.rng.choice([0, *w.rng.sample(sorted(t.rows), 1)])
        t.holds(
            60,
            f"after a {how} at {at} of {path}, a scan is right or fails",
            or_fails=True,
            where=f"id >= {low}",
            rows={i: n for i, n in t.rows.items() if i >= low},
        )
        put_back(t.home + ".sound", t.home)
    t.holds(60, "the mended table reads")
    t.ingest(5, "rows")
    put_back(t.home + ".sound/rows", t.where["rows"])
    t.holds(60, "a SQLite lane that lost a write gives an error", or_fails=True)

    for harm in (
        "DELETE FROM {0}.versions WHERE ctid = (SELECT min(ctid) FROM {0}.versions)",
        "TRUNCATE {0}.versions",
        "DROP SCHEMA {0} CASCADE",
    ):
        t, schema = in_postgres(w, c)
        psql(w, harm.format(schema))
        t.holds(60, f"after {harm}, a scan fails", or_fails=True)


def changed_logs(w, c):
    """61: a log that others replace, truncate or trim."""

    def then(t, what):
        t.holds(61, f"{what} gives no other rows", or_fails=True)
        for worker in (["publisher"], ["mover", "--from", "log", "--to", "files", "--leave", "0s"]):
            c.cli(*worker, t.name, "--once")
        t.holds(61, f"{what} gives no other rows after the workers have run", or_fails=True)

    t, other = Table(c), Table(c)
    t.ingest(10)
    other.ingest(15)
    put_back(other.where["log"], t.where["log"])
    then(t, "a replaced local log")

    t = Table(c)
    t.ingest(10)
    shutil.copytree(t.where["log"], t.home + "/old")
    t.ingest(10)
    put_back(t.home + "/old", t.where["log"])
    t.holds(61, "an older copy of a local log gives an error", or_fails=True)
    other = Table(c, log=t.where["log"])
    other.offer([dict(id=i, note=n) for i, n in other.fresh(15).items()])
    then(t, "an older copy of a local log that has grown again")

    for harm in ("delete", "trim"):
        name, location = topic(w)
        t = Table(c, log=location)
        t.ingest(10)
        t.holds(61, "a sound topic reads")
        w.must(op="kafka", servers=w.kafka, topic=name, what=harm, before=4)
        if harm == "delete":
            produce(w, topic(w, name)[0], t.fresh(15))
        then(t, f"a topic after a {harm}")


def sharing(w, c):
    """62: tables of two catalogs in the same stores, of which one moves, is collected and is dropped."""
    with Catalog(w, voters=1) as second:
        name, location = topic(w)
        home = f"{w.dir}/stores/" + w.unique("shared")
        for where in (dict(log=location + "?trim=true", rows=w.postgres + "postgres"), dict(log=home + "/log", rows=home + "/rows")):
            fast = Table(c, files=home + "/files", **where)
            slow = [Table(c, files=home + "/files", **where), Table(second, fast.name, files=home + "/files", **where)]
            c.do("table", "trim", fast.name, "--yes")
            for step in range(2):
                logged = fast.ingest(20)
                for t in slow:
                    t.c.do("publisher", t.name, "--once")
                    t.rows.update(logged)
                    t.ingest(5, "rows")
                    if step == 0:
                        t.move("rows", "files")
                fast.move("log", "rows")
                fast.move("rows", "files")
            for t in [fast, *slow]:
                need(t.collect()["exit"] == 0, "no collection")
            for t in [fast, *slow]:
                t.holds(62, "tables that share their stores read after all were collected")
            c.do("table", "drop", fast.name)
            fast.collect()
            for t in slow:
                t.holds(62, "a table reads after its neighbour was dropped and freed")


def trimming(w, c):
    """63: what is trimmed from a topic, and which records count."""
    for option, start in (("", None), ("?trim=true", [3]), ("?trim=true", None)):
        name, location = topic(w)
        early = produce(w, name, {-1: "early", -2: "early"})  # and a marker at 2
        t = Table(c, log=location + option, start=start)
        c.do("table", "trim", t.name, "--yes")
        t.rows.update({} if start else early)
        produce(w, name, t.fresh(5), commit=False)
        t.rows.update(produce(w, name, t.fresh(5)))
        t.ingest(5)
        t.holds(63, "only committed records count")
        t.move("log", "files")
        need(t.collect()["exit"] == 0, "no collection")
        if option and not start:
            need(until(lambda: t.collect() and first_offset(w, name) > 0, 30), "the control was not trimmed")
        else:
            w.expect(63, first_offset(w, name) == 0, f"a topic with the options {option!r} and the start {start} is not trimmed")
        t.holds(63, "only committed records have moved")


# For each type: what is ingested, and how DuckDB writes it as text.
VALUES = {
    "boolean": [(True, "true"), (False, "false")],
    "int": [(-(2**31), str(-(2**31))), (2**31 - 1, str(2**31 - 1))],
    "long": [(-(2**63), str(-(2**63))), (2**53 + 1, str(2**53 + 1))],
    "float": [(0.1, "0.1"), (-0.0, "-0.0"), ("NaN", "nan"), ("-Infinity", "-inf"), (3.4028235e38, "3.4028235e+38"), (1e-45, "1e-45")],
    "double": [
        (0.1 + 0.2, "0.30000000000000004"),
        (-0.0, "-0.0"),
        ("NaN", "nan"),
        (5e-324, "5e-324"),
        (1.7976931348623157e308, "1.7976931348623157e+308"),
    ],
    "decimal(38,10)": [("9" * 28 + "." + "9" * 10,) * 2, ("-0.0000000001",) * 2],
    "date": [("0001-01-01",) * 2, ("1582-10-10",) * 2, ("9999-12-31",) * 2],
    "time": [("00:00:00",) * 2, ("23:59:59.999999",) * 2],
    "timestamp": [
        ("2027-03-28T02:30:00.000001", "2027-03-28 02:30:00.000001"),
        ("1969-12-31T23:59:59.999999", "1969-12-31 23:59:59.999999"),
    ],
    "timestamptz": [("2027-01-04T16:30:00+05:45", "2027-01-04 10:45:00+00"), ("0001-01-01T00:00:00Z", "0001-01-01 00:00:00+00")],
    "string": [(text, text) for text in ("", " İı ß ", "\\x00 \\' \" %s", "\U0001f600\n\t", "NULL")],
    "uuid": [("ffffffff-0000-4000-8000-000000000001",) * 2],
    "binary": [("AP9c", "\\x00\\xFF\\x5C"), ("", "")],
}
FOREIGN = [
    "-Duser.timezone=Asia/Kathmandu -Duser.language=tr -Duser.country=TR",
    "-Duser.timezone=Europe/Berlin -Duser.language=ar -Duser.country=EG",
]


def journey(w, c, promise, **where):
    """Values of all types go through every store, moved by processes with foreign defaults. Each stop is read by two engines."""
    t = Table(c, columns=[("id", "long")] + [(f"c{i}", kind) for i, kind in enumerate(VALUES)], **where)

    def at(row, side):
        return [cases[row][side] if row < len(cases) else None for cases in VALUES.values()]

    reply = t.offer([dict(id=row, **{f"c{i}": value for i, value in enumerate(at(row, 0))}) for row in range(7)])
    need(reply["exit"] == 0, reply)
    due, port = [at(row, 1) for row in range(7)], next(w.ports)
    sql = f"SELECT {', '.join(f'c{i}::varchar AS v{i}' for i in range(len(VALUES)))} FROM {t.name} ORDER BY id"
    server = c.service("sql-server", "--listen", f"127.0.0.1:{port}", "--query-threads", 1, port=port)

    def read(stop):
        local = c.cli("sql", "--local", "--threads", 1, "--json", sql)
        remote = until(
            lambda: (
                "unavailable"
                not in (r := w.call(op="jdbc", url=f"jdbc:arrow-flight-sql://127.0.0.1:{port}?useEncryption=false", sql=sql)).get(
                    "error", ""
                )
                and r
            )
        )
        for engine, rows in (
            ("fedcat sql", [list(json.loads(line).values()) for line in local["out"].splitlines()]),
            ("JDBC", remote.get("rows", [])),
        ):
            w.expect(
                promise,
                rows == due,
                f"{engine} reads the values that were written, {stop}",
                [(a, b) for x, y in zip(rows, due) for a, b in zip(x, y) if a != b] or (local["err"], remote),
            )

    try:
        read("in the log")
        for source, to in (("log", "rows"), ("rows", "files")):
            subprocess.run(
                [system.FEDCAT, "mover", t.name, "--from", source, "--to", to, "--leave", "0s", "--once", "--timeout", "60s", *c.options()],
                check=True,
                timeout=150,
                capture_output=True,
                env=dict(w.env, FEDCAT_JAVA_OPTS=f"-Xmx400m {system.SMALL} {w.rng.choice(FOREIGN)}"),
            )
            read("in " + to)
        c.do("schema", "widen-column", t.name, "c1", "long")
        c.do("folder", t.name, "--once")
        read("after a widening and a fold")
        for column, value in (("c2", 2**63), ("c5", "0.00000000001"), ("c6", "2027-02-30"), ("c4", "1e999"), ("c11", "x")):
            reply = t.offer([{"id": 99, column: value}], w.rng.choice(["log", "rows"]))
            w.expect(promise, reply["exit"] in (2, 3), f"{value} is refused for {column}", reply)
        read("after values were refused")
    finally:
        server.stop()


def values(w, c):
    """64."""
    journey(w, c, 64)
    journey(w, c, 64, log=topic(w)[1], rows=w.postgres + "postgres")


def postgres_settings(w, c):
    """65."""
    psql(w, "CREATE DATABASE hostile")
    for setting in (
        "extra_float_digits = -15",
        "bytea_output = escape",
        "client_encoding = LATIN1",
        "search_path = ''",
        "synchronous_commit = off",
        "DateStyle = 'SQL, DMY'",
        "TimeZone = 'Pacific/Chatham'",
        "standard_conforming_strings = off",
        "transform_null_equals = on",
        "array_nulls = off",
        "quote_all_identifiers = on",
        "default_transaction_isolation = 'serializable'",
        "lock_timeout = '1ms'",
    ):
        psql(w, "ALTER DATABASE hostile SET " + setting)
    journey(w, c, 65, rows=w.postgres + "hostile")
    psql(w, "CREATE FUNCTION public.swallow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
    for setting in (
        "ALTER TABLE {0}.versions SET UNLOGGED",
        "CREATE RULE r AS ON INSERT TO {0}.versions DO INSTEAD NOTHING",
        *(
            f"CREATE TRIGGER t BEFORE INSERT OR UPDATE ON {{0}}.{table} FOR EACH ROW EXECUTE FUNCTION public.swallow()"
            for table in ("versions", "revisions")
        ),
    ):
        t, schema = in_postgres(w, c)
        psql(w, setting.format(schema))
        w.expect(65, (reply := t.offer([dict(id=-1, note="lost")], "rows"))["exit"] != 0, f"a write is refused after {setting}", reply)
        t.holds(65, f"the earlier rows read after {setting}")
    t = in_postgres(w, c)[0]
    try:
        psql(w, "ALTER SYSTEM SET fsync = off")
        psql(w, "SELECT pg_reload_conf()")
        time.sleep(1)
        reply = t.offer([dict(id=-1, note="unsynced")], "rows")
        w.expect(65, reply["exit"] != 0 and "fsync" in reply["err"], "a write is refused under fsync = off", reply)
    finally:
        psql(w, "ALTER SYSTEM RESET fsync")
        psql(w, "SELECT pg_reload_conf()")
    t.holds(65, "the refused write does not show")


def attached(w, c):
    """66."""
    owner = f"{w.dir}/stores/" + w.unique("owner")
    os.makedirs(owner + "/data")
    with open(owner + "/data/a.parquet", "wb") as f:
        f.write(base64.b64decode(open(HERE + "/written-by-iceberg.parquet.base64").read()))
    subprocess.run(
        [system.JDK + "java", *system.SMALL.split(), "-cp", f"{w.dir}/classes:{w.jars}/*", "OwnerTable", owner, f.name],
        check=True,
        capture_output=True,
    )
    before, t = files_under(owner), Table(c)
    t.fresh(2)  # Those ids may be the owner's.
    t.everywhere()
    own, history = dict(t.rows), {1: "Santos", 2: "Durban"}

    def attach(*more):
        return c.cli("table", "attach-iceberg", t.name, owner, "--map", "note=port", *more)

    need((reply := attach())["exit"] == 0, reply)
    t.rows.update(history)
    t.holds(66, "attached rows show")
    for more in ((), ("--replace",)):
        attach(*more)
        t.holds(66, f"attaching again with {more} doubles no row")
    w.expect(
        66,
        c.cli("mover", t.name, "--from", "log", "--to", "history", "--leave", "0s", "--once")["exit"] != 0,
        "no rows move into an attached table",
    )
    for kind in ("log", "rows", "files"):
        source = dict(name="inside", kind=kind, location=f"{owner}/data/{kind}", **({} if kind == "files" else {"lanes": 1}))
        reply = c.cli("table", "attach", t.name, "-f", w.write("source.json", source))
        w.expect(
            66, reply["exit"] != 0 and "Iceberg" in reply["err"], f"a store of the kind {kind} inside an Iceberg table is refused", reply
        )
    t.move("log", "files")
    c.cli("folder", t.name, "--once")
    c.cli("renderer", t.name, "--once")
    t.collect()
    c.do("table", "detach", t.name, "history", "--discard")
    t.holds(66, "detached rows leave", rows=own)
    t.collect()
    attach()
    c.do("table", "detach", t.name, "log")
    c.cli("table", "attach", t.name, "-f", w.write("source.json", dict(name="again", kind="log", location=t.where["log"], lanes=1)))
    c.cli("publisher", t.name, "--once")
    t.holds(66, "detaching and attaching doubles no row")
    c.do("table", "drop", t.name)
    t.collect()
    w.expect(66, files_under(owner) == before, "the attached table is as it was", set(files_under(owner).items()) ^ set(before.items()))


def relocating(w, c):
    """67."""
    t, other = Table(c).everywhere(), Table(c).everywhere()
    pin, pinned = w.unique("pin"), dict(t.rows)
    version = c.saved("/v1/pins", dict(name=pin, holder="trial", ttl_ms=600_000))["pin"]["version"]
    try:
        for source in ("log", "rows", "files"):
            stale, new = f"{t.home}/stale-{source}", f"{t.home}/new-{source}"
            shutil.copytree(t.where[source], stale)
            t.ingest(5, "rows" if source == "rows" else "log")
            if source == "files":
                t.move("log", "files")
            for wrong in (stale, other.where[source], t.home + "/empty"):
                reply = c.cli("table", "relocate", t.name, source, wrong)
                w.expect(67, reply["exit"] != 0, f"{source} is not relocated to {wrong}", reply)
            shutil.copytree(t.where[source], new)
            racer = threading.Thread(target=lambda: (time.sleep(w.rng.uniform(0, 0.3)), race(t, source)))
            racer.start()
            c.cli("table", "relocate", t.name, source, new)
            racer.join()
            t.ingest(5, "rows")
            t.ingest(5)
            t.holds(67, f"relocating {source} during a write keeps the rows")
            t.holds(67, f"an earlier cut reads after {source} was relocated", "--at", version, rows=pinned)
    finally:
        c.saved("/v1/pins/release", dict(name=pin))


def race(t, source):
    rows = t.fresh(5)
    if source == "files":
        return t.c.cli("mover", t.name, "--from", "rows", "--to", "files", "--leave", "0s", "--once")
    if until(lambda: t.offer([dict(id=i, note=n) for i, n in rows.items()], source)["exit"] == 0, 30):
        t.rows.update(rows)


def broken_neighbours(w, c):
    """72: one pool has a table on a frozen database, one with a bad record, and a sound one."""
    name, location = topic(w)
    hung, bad, sound = (
        Table(c, w.unique("pooled.t"), move=True, **where) for where in (dict(rows=w.postgres + "postgres"), dict(log=location), {})
    )
    hung.ingest()
    bad.ingest()
    w.must(op="produce", servers=w.kafka, topic=name, records=['{"id": -1, "note": "beside", "id": "twice"}'], commit=True, pause_ms=0)

    def in_files(t):
        return all(
            s["bounds"].get("start") == s["bounds"].get("end")
            for s in c.decided("GET", "/v1/cut?table=" + t.name)[1]["tables"][0]["sources"]
        )

    w.all["postgres"].send(signal.SIGSTOP)
    w.h.add("fault", node="postgres", signal="SIGSTOP")
    pool = c.service("workers", "pooled.*", "--claim-ttl", "4s")
    try:
        for _ in range(4):
            sound.ingest()
            w.expect(72, until(lambda: in_files(sound), 60), "rows reach the files within a minute, beside a hung store and a bad record")
        need(not in_files(hung), "the frozen database took rows")
        w.all["postgres"].send(signal.SIGCONT)
        w.expect(70, until(lambda: in_files(hung), 150), "rows move once their store is back")
        w.expect(72, not in_files(bad) and isinstance(bad.scan(), str), "the bad record is not dropped")
    finally:
        w.all["postgres"].send(signal.SIGCONT)
        pool.stop()
    for t in (sound, hung):
        t.holds(72, "the tables of the pool read")


TRIALS = [damage, changed_logs, sharing, trimming, values, postgres_settings, attached, relocating, broken_neighbours]
