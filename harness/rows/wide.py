"""The clients that --wide adds: loads, INSERT, a keyed table, `fedcat changes` and bare cuts. wide_check.py judges what they record."""

import hashlib
import itertools
import json
import os
import random
import time
from typing import Any

from system import NO_FAULT, http
from values import SPAN, pad, written

KEYED = "r.keyed"
KEYS = 150  # So many keys belong to the commands, and as many more, from KEYS on, to the topic's producer.
STORM, LULL = 30, 150  # Faults are dealt for so many seconds at a time. Then all must get on again within so many.
FOLLOWED = ("r.slow", "r.keep", KEYED)


class Clients:
    def __init__(s, recorder: Any) -> None:
        s.r, s.sys, s.h = recorder, recorder.sys, recorder.h
        s.stamps = itertools.count(1)
        s.sent: list[dict[str, Any]] = []  # records that are known to be in the topic, and may be replayed
        s.committed: list[int] = []
        s.keyed_writes = 0
        s.tables: dict[str, Any] = {}  # as in a recent cut
        s.create()

    def writers(s) -> list[Any]:
        threads = [s.r.spawn(job, t) for t in ("r.slow", "r.keep") for job in (s.load, s.insert)]
        return threads + [s.r.spawn(job) for job in (s.command_keys, s.produce_keys, s.alter_keyed)]

    def readers(s) -> list[Any]:
        threads = [s.r.spawn(s.follow, t) for t in FOLLOWED] + [s.r.spawn(s.cuts, i) for i in range(2)]
        return threads + [s.r.spawn(s.read_keyed, via) for via in ("server", "local", "front0")]

    def lull(s) -> None:
        """Waits until each table has taken another write, and each log has published and handed off more."""

        def progress() -> dict[str, int]:
            counts = {f"writes to {t}": len(batches) for t, batches in s.r.acked.items()} | {"writes to " + KEYED: s.keyed_writes}
            return counts | {f"hand-offs from the log of {t}": sum(table["bounds"][0]) for t, table in s.tables.items()}

        before, t0 = progress(), s.h.now()
        while waiting := [what for what, count in progress().items() if count <= before.get(what, 0)]:
            if s.h.now() > t0 + LULL:
                s.h.add("stuck", what=f"the lull from {t0:.0f} s", why=f"no more {waiting}")
                break
            time.sleep(0.5)
        s.h.add("lull", t0=t0)

    def finish(s) -> None:
        for stamp in s.committed:
            s.h.add("keyed_done", stamp=stamp, outcome="saved")
        for via in ("server", "local", "front0", "front1"):
            if why := s.query_keyed(via):
                s.h.add("stuck", what=f"the last read of {KEYED} by {via}", why=why)
        for t in FOLLOWED:
            if why := s.changes(t, last=True):
                s.h.add("stuck", what=f"the last changes of {t}", why=why)
        if (reply := s.r.admin.cli("verify", KEYED))["exit"] not in NO_FAULT:
            s.h.add("violation", what="verify", why=reply["out"] + reply["err"])

    # ---- more ways into the plain tables. Each batch must show wholly or not at all, as one for the row store must.

    def batch(s, t: str, size: int, source: str, names: list[str]) -> tuple[int, list[list[Any]]]:
        n = next(s.r.batches[t])
        s.r.top[t] = max(s.r.top[t], n)
        s.h.add("ingest", table=t, batch=n, size=size, source=source, names=names)
        rows = range(n * SPAN, n * SPAN + size)
        return n, [[row, 0, 0, "x" * pad(row, s.r.width[t]), *(written(row, c) for c in names)] for row in rows]

    def note(s, t: str, n: int, size: int, source: str, reply: dict[str, Any]) -> None:
        s.h.add("ingested", table=t, batch=n, exit=reply["exit"], out=reply["out"], err=reply["err"][-1500:])
        if reply["exit"] == 0:
            s.r.acked[t].append((n, size, source, s.h.now()))

    def load(s, rng: random.Random, t: str) -> None:
        """A load is repeated until it succeeds, and sometimes once more."""
        while s.r.rest(rng.uniform(3, 16)) or s.r.writing:
            size, names = rng.choice([5, 60, 300]), [name for _, name, _ in s.r.schema[t][4:] if rng.random() < 0.7]
            n, rows = s.batch(t, size, "load", names)
            command = ("load", t, f"{s.sys.dir}/input/{t}-{n}.csv")
            with open(command[2], "w") as f:
                for row in [["id", "a", "b", "pad", *names], *rows]:
                    print(",".join("" if v is None else str(v) for v in row), file=f)
            while True:
                reply = s.sys.all["ingester"].cli(*command)
                s.note(t, n, size, "load", reply)
                if reply["exit"] == 0 or "expected a column of schema" in reply["err"]:
                    break
                if s.r.overdue():
                    s.h.add("stuck", what=f"the load of batch {n} into {t}", why=reply["err"])
                    return
                time.sleep(1)
            if reply["exit"] == 0 and rng.random() < 0.4:
                s.sys.all["corrector"].cli(*command)

    def insert(s, rng: random.Random, t: str) -> None:
        while s.r.rest(rng.uniform(3, 16)) or s.r.writing:
            n, rows = s.batch(t, rng.choice([2, 20]), "insert", [])
            sql = f"INSERT INTO {t} (id, a, b, pad) VALUES " + ", ".join(str(tuple(row)) for row in rows)
            s.note(t, n, len(rows), "insert", s.sys.all["corrector"].cli("sql", sql, "--csv", "--threads", "2"))

    # ---- the keyed table. A write's stamp is its value, and a record's order too. Each key has one writer, so its stamps rise.

    def create(s) -> None:
        import servers

        files = "s3://lake/keyed" if s.sys.minio else f"{s.sys.dir}/stores/files/keyed"
        log = dict(name="log", kind="log", location=servers.locations(s.sys, "keyed", 3)["log"], lanes=3)
        types = dict(id="long", ord="long", val="long", pad="string")
        definition = dict(
            table=KEYED,
            upsert=dict(order_by=["ord"]),
            columns=[dict(name=name, type=type_, key=name == "id") for name, type_ in types.items()],
            sources=[dict(log, move=dict(to="files", leave="3s", every="2s")), dict(name="files", kind="files", location=files)],
        )
        with open(path := f"{s.sys.dir}/input/keyed.json", "w") as f:
            json.dump(definition, f)
        for command in (("create", "-f", path), ("trim", KEYED, "--yes")):
            if (reply := s.r.admin.cli("table", *command, "--timeout", "60s"))["exit"] != 0:
                raise RuntimeError(reply)
        s.h.add("keyed_table")

    def begin(s, how: str, keys: dict[int, str]) -> tuple[int, list[dict[str, Any]]]:
        stamp = next(s.stamps)
        s.h.add("keyed_write", stamp=stamp, how=how, keys=list(keys.items()))
        values: dict[str, dict[str, Any]] = {"delete": {"fedcat:op": "d"}, "put": {"val": stamp, "pad": "x"}, "update": {}}
        return stamp, [{"id": key, "ord": stamp, **values[what]} for key, what in keys.items()]

    def command_keys(s, rng: random.Random) -> None:
        """Statements take only keys that surely have a row, so that their counts are known."""
        live: set[int] = set()
        while s.r.rest(rng.uniform(0, 1)) or s.r.writing:
            if len(live) < 10 or rng.random() < 0.2:
                keys = rng.sample(range(KEYS), rng.choice([15, 50]) if live else 100)
                stamp, records = s.begin("ingest", dict.fromkeys(keys, "put"))
                with open(path := f"{s.sys.dir}/input/keyed.jsonl", "w") as f:
                    f.writelines(json.dumps(record) + "\n" for record in records)
                command = ("ingest", KEYED, path, "--id", f"stamp-{stamp}", "--claim-ttl", f"{s.sys.claim}s")
                while (reply := s.sys.all["ingester"].cli(*command))["exit"] != 0:
                    s.h.add("keyed_retry", exit=reply["exit"], err=reply["err"][-1500:])
                    if s.r.overdue():
                        s.h.add("stuck", what=f"an ingest into {KEYED}", why=reply["err"])
                        return
                    time.sleep(1)
                s.h.add("keyed_done", stamp=stamp, outcome="saved")
                s.sent += records
                s.keyed_writes += 1
                live |= set(keys)
                continue
            keys, what = rng.sample(sorted(live), rng.choice([2, 8])), rng.choice(["update", "delete"])
            stamp, _ = s.begin("statement", dict.fromkeys(keys, what))
            sql = (f"DELETE FROM {KEYED}" if what == "delete" else f"UPDATE {KEYED} SET val = {stamp}") + f" WHERE id IN {tuple(keys)}"
            reply = s.sys.all["corrector"].cli("sql", sql, "--csv", "--threads", "2")
            outcome = "saved" if reply["exit"] == 0 else "refused" if reply["exit"] in (1, 2, 3, 5) else "unknown"
            s.h.add("keyed_done", stamp=stamp, outcome=outcome, exit=reply["exit"], err=reply["err"][-1500:])
            if outcome == "saved" and reply["out"].split()[-1] != str(len(keys)):
                s.h.add("violation", what="a wrong count", why=f"{sql} gave {reply['out']}")
            s.keyed_writes += outcome == "saved"
            if outcome == "unknown" or what == "delete":
                live -= set(keys)

    def produce_keys(s, rng: random.Random) -> None:
        """Transactions of upserts, deletes and replays, in any partition. They are due once all has drained."""
        while s.r.rest(rng.uniform(0, 2)) or s.r.writing:
            keys, commit = rng.sample(range(KEYS, 2 * KEYS), rng.choice([3, 30])), rng.random() < 0.8
            stamp, records = s.begin("producer", {key: rng.choice(["put", "put", "delete"]) for key in keys})
            replays = rng.choices(s.sent[-rng.choice([100, 1000, 10**6]) :], k=15) if s.sent else []
            if not commit:
                s.h.add("keyed_done", stamp=stamp, outcome="refused")
            reply = s.sys.all["ingester"].call(
                op="produce",
                servers=f"127.0.0.1:{s.sys.base + 32}",
                topic="keyed",
                records=[json.dumps(record) for record in records + replays],
                commit=commit,
                pause_ms=rng.choice([0, 0, 300]),
            )
            if commit and "error" not in reply:
                s.h.add("keyed_replays", count=len(replays))
                s.committed.append(stamp)
                s.sent += records

    def alter_keyed(s, rng: random.Random) -> None:
        for command in itertools.cycle([("add-column", KEYED, "spare", "int"), ("drop-column", KEYED, "spare")]):
            s.r.rest(rng.uniform(5, 25))
            if not s.r.writing:
                return
            if (reply := s.r.admin.cli("schema", *command, "--json", "--timeout", "6m"))["exit"] != 0:
                raise RuntimeError(reply)
            s.h.add("keyed_schema", version=json.loads(reply["out"])["receipt"]["version"], spare=command[0] == "add-column")

    def query_keyed(s, via: str) -> str:
        t0 = s.h.now()
        if via.startswith("front"):
            reply = s.sys.all["reader"].call(op="front", url=s.sys.front_urls[int(via[-1])], table=KEYED, lo=0, hi=10**6)
        else:
            reply = s.r.sql(via, f"SELECT * FROM {KEYED}", None, 0)
        if "error" in reply:
            s.h.add("query_failed", table=KEYED, via=via, t0=t0, pin=None, why=reply["error"][-1200:], hung=bool(reply.get("hung")))
            return str(reply["error"])
        rows = [[v and int(v) for v in row[:3]] for row in reply["rows"]]
        s.h.add("keyed_query", via=via, t0=t0, version=reply["version"], columns=reply["columns"], rows=rows)
        return ""

    def read_keyed(s, rng: random.Random, via: str) -> None:
        while s.r.reading:
            s.query_keyed(via)
            time.sleep(rng.uniform(0.2, 2 if via == "server" else 8))

    # ---- more readers

    def changes(s, t: str, last: bool = False) -> str:
        """As a job that may fail: the cursor moves only once the rows are written down."""
        cursor, t0 = f"{s.sys.dir}/input/{t}.cursor", s.h.now()
        options = ["--next", cursor + ".next", "--csv", "--ignore-corrections", "--ignore-deletes"]
        reply = s.sys.all["corrector"].cli("changes", t, cursor, *options)
        if reply["exit"] != 0:
            s.h.add("changes_failed", table=t, t0=t0, exit=reply["exit"], err=reply["err"][-1500:])
            return str(reply["err"]) or "failed"
        rows = [[int(v) for v in line.split(",")[:3]] for line in reply["out"].splitlines()[1:]]
        s.h.add("changes", table=t, t0=t0, rows=rows, last=last)
        os.rename(cursor + ".next", cursor)
        return ""

    def follow(s, rng: random.Random, t: str) -> None:
        while s.r.writing:
            s.changes(t)
            s.r.rest(rng.uniform(1, 15))

    def cuts(s, rng: random.Random, _: int) -> None:
        query = "&".join("table=" + t for t in [*s.r.top, KEYED])
        while s.r.reading:
            node, t0 = rng.choice(s.sys.nodes), s.h.now()
            if cut := http(f"{s.sys.url(node)}/v1/cut?{query}", timeout=3):
                at, tables = s.h.now(), {table["name"]: summary(table) for table in cut["tables"]}
                s.h.add("cut", via=node, t0=t0, at=at, version=cut["version"], tables=tables)
                s.tables = tables
            time.sleep(rng.uniform(0, 0.4))


def summary(table: dict[str, Any]) -> dict[str, Any]:
    return dict(
        digest=hashlib.sha256(json.dumps(table, sort_keys=True).encode()).hexdigest()[:16],
        columns=sorted(column["id"] for column in table["schema"]["columns"]),
        mapped=[sorted(field["column"] for field in source["mapping"]) for source in table["sources"]],
        bounds=[source["bounds"][end] for source in table["sources"] if source["kind"] != "files" for end in ("start", "end")],
    )
