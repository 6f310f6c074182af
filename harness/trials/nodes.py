"""Promises 39, 43, 44, 56 and 84 to 86. Each trial has a catalog of its own."""

import contextlib
import http.client
import json
import os
import shutil
import socket
import threading
import time

import fedcat  # from the path that world has set
from world import Catalog, Table, files_under, need, until


@contextlib.contextmanager
def stage(w):
    w.start_client()
    yield
    w.all["admin"].stop()


def paper(name, logs=0, lanes=1, rng=None):
    """A table without stores. Random starts make it large in every encoding."""
    return dict(
        type="create_table",
        table=name,
        columns=[dict(name="id", type="long")],
        sources=[
            dict(
                name=f"l{i}",
                kind="log",
                location=f"/nowhere/{name}/{i}",
                lanes=lanes,
                **({"start": [rng.getrandbits(40) for _ in range(lanes)]} if rng else {}),
            )
            for i in range(logs)
        ],
    )


def another_history(w, _):
    """39: all disks go back, and later one voter returns with a disk from the history that was given up."""
    with Catalog(w) as c:

        def copy(n, name):
            shutil.copytree(f"{w.dir}/{n}", f"{w.dir}/{n}.{name}")

        def plant(n, name):
            for directory in (f"{w.dir}/{n}", f"{w.dir}/witness/{n}"):
                shutil.rmtree(directory)
            shutil.copytree(f"{w.dir}/{n}.{name}", f"{w.dir}/{n}")
            os.mkdir(f"{w.dir}/witness/{n}")
            w.h.add("fault", node=n, disk=name)

        victim = w.rng.choice(c.voters)
        c.commit(paper("a.common"))
        c.stop()
        for n in c.voters:
            copy(n, "fork")
        c.start(*c.voters)
        c.serving()
        for i in range(10):
            c.commit(paper(f"a.lost{i}"))
        c.serving()
        need(c.ask("POST", "/v1/node/snapshot", node=victim)[0] == 200, "no snapshot")
        reached = c.ask("GET", "/v1/node", node=victim)[1]["last_log_index"]
        c.stop()
        copy(victim, "lost")
        for n in c.voters:
            plant(n, "fork")
        c.start(*c.voters)
        c.serving()
        need(
            until(
                lambda: c.commit(paper(w.unique("a.kept"))) and c.ask("GET", "/v1/node", node=victim)[1]["last_log_index"] > reached + 10,
                pause=0,
            ),
            "no longer history",
        )
        c.stop(victim)
        plant(victim, "lost")
        c.start(victim)
        answers = []
        until(lambda: answers.append(c.ask("GET", "/v1/tables", node=victim)) or not w.all[victim].alive(), pause=0.02)
        w.expect(39, not (given := [a for a in answers if a[0] not in (0, 503)]), "a voter from another history answers nothing", given[:1])
        w.expect(39, w.all[victim].p.poll() == 70, "it exits with 70", w.all[victim].p.poll())
        for n in set(c.voters) - {victim}:
            w.expect(39, "lost" not in str(answer := c.decided("GET", "/v1/tables", node=n)), "the others serve their own history", answer)


def too_large_for_a_replica(w, _):
    """43. The clients are given the replica first, and the voters after it."""
    with Catalog(w, replicas=1, heap="900m") as c:
        replica, names = c.names[3], [f"a.big{i}" for i in range(10)]
        for name in names:
            version = c.commit(paper(name, 4, 65535))["version"]
        status, reply = c.ask(
            "GET",
            "/v1/cut?" + "&".join("table=" + n for n in names),
            node=replica,
            timeout=60,
            headers={"Accept": "application/vnd.fedcat.cut.v2"},
        )
        need(status != 200, "the replica holds the cut")
        w.expect(43, status == 503, "a cut that a replica cannot hold gets 503", (status, reply))
        for urls in ([c.url[replica], *c.urls.split(",")], [c.url[replica]]):
            given = "all nodes" if len(urls) > 1 else "only the replica"
            for _ in range(2):
                reply = w.call(op="cut", urls=",".join(urls), tables=names)
                w.expect(43, reply.get("version") == version, f"the Java client, given {given}, gets the cut from another node", reply)
            try:
                found = fedcat.Client(",".join(urls), timeout=30).cut(*names).version
            except fedcat.CatalogError as error:
                found = error
            w.expect(43, found == version, f"the Python client, given {given}, gets the cut from another node", found)
        w.expect(43, all(w.all[n].alive() for n in c.names), "no node ends")


def hostile_reader(w, _):
    """56 and 44: a reader hoards memory and floods the voters, while another principal renews a claim and commits."""
    with Catalog(w, security={}, heap="256m") as c:
        c.principal("eve", "read eve")
        c.principal("ana", "write ana", "alter ana")
        c.commit(paper("eve.wide", 2, 20_000, w.rng))
        c.commit(paper("ana.log", 1))
        token = c.saved("/v1/claims", dict(table="ana.log", source="l0", kind="write", lanes="0", holder="ana", ttl_ms=15_000), who="ana")[
            "claim"
        ]["token"]

        def head(line, more=""):
            return f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.keys['eve']}\r\n{more}".encode()

        cut = head("GET /v1/cut?table=eve.wide", "\r\n")
        attacks = {
            "replies that are not read": cut * 30,
            "bodies that never end": head("POST /v1/pins", "Content-Type: application/json\r\nContent-Length: 1000000\r\n\r\n")
            + b" " * 900_000,
            "headers that never end": head("GET /v1/clock", "X: " + "x" * 15_000),
            "a flood of cuts": None,
        }
        for what, payload in attacks.items():
            end, held, refusals, writes = time.monotonic() + 12, [], [], []

            def connect(n):
                return c.tls.wrap_socket(socket.create_connection(("127.0.0.1", c.http[n]), 5), server_hostname="127.0.0.1")

            def hoard(n):
                for _ in range(150):
                    if time.monotonic() > end:
                        break
                    with contextlib.suppress(OSError):
                        held.append(peer := connect(n))
                        peer.sendall(payload)

            def flood(n):
                connection = http.client.HTTPSConnection("127.0.0.1", c.http[n], context=c.tls, timeout=20)
                while time.monotonic() < end:
                    try:
                        t0 = time.monotonic()
                        connection.request(
                            "GET", "/v1/cut?table=eve.wide", headers={"Authorization": "Bearer " + c.keys["eve"], "Accept-Encoding": "gzip"}
                        )
                        reply = connection.getresponse()
                        body = reply.read()
                        if reply.status != 200:
                            refusals.append((time.monotonic() - t0, reply.status, json.loads(body), reply.getheader("Retry-After")))
                            time.sleep(0.05)
                    except (OSError, http.client.HTTPException):
                        connection.close()
                        time.sleep(0.1)
                connection.close()

            w.h.add("fault", attack=what)
            target = w.rng.choice(c.voters)
            threads = (
                [threading.Thread(target=hoard, args=(n,)) for n in c.voters * 2]
                if payload
                else [threading.Thread(target=flood, args=(target,)) for _ in range(150)]
            )
            for thread in threads:
                thread.start()
            while time.monotonic() < end:
                receipt = c.saved("/v1/claims/renew", dict(tokens=[token]), who="ana", node=target)
                w.expect(44, not receipt.get("ended"), f"a claim is renewed amid {what}", receipt)
                name = w.unique("ana.t")
                writes.append(
                    (name, *c.ask("POST", "/v1/commits", dict(author="ana", changes=[paper(name, 1, 1000, w.rng)]), who="ana", node=target))
                )
                time.sleep(0.2)
            for thread in threads:
                thread.join()
            for peer in held:
                peer.close()
            w.expect(56, all(w.all[n].alive() for n in c.names), f"no node ends of {what}")
            shed = [each for each in writes if each[1] == 503 and each[2].get("code") == "overloaded"]
            w.expect(
                56, not shed and any(each[1] == 200 for each in writes), f"another's commits keep their room amid {what}", shed or writes
            )
            for name, *_ in shed:
                w.expect(44, c.decided("GET", "/v1/cut?table=" + name)[0] == 404, "an overloaded commit has no effect", name)
            overloaded = [r for r in refusals if r[2].get("code") == "overloaded"]
            for _ in overloaded:
                w.h.add("count", what="44: cuts that were refused as overloaded")
            if overloaded:
                w.expect(
                    44,
                    all(r[1] == 503 and (r[2].get("retry_after_ms") or r[3]) for r in overloaded),
                    "each refusal has a hint, in its body or a header",
                    overloaded[:3],
                )
                w.expect(44, (median := sorted(r[0] for r in overloaded)[len(overloaded) // 2]) < 2, "most refusals take under 2 s", median)
            c.serving()


def restoring(w, _):
    """84 to 86: a pinned backup is restored beside the old catalog, and then in its place."""
    with Catalog(w, voters=1) as old:
        old.principal("ana", "read t")
        sound, gutted = Table(old).everywhere(), Table(old).everywhere()
        backup, at_backup = w.dir + "/catalog.backup", dict(sound.rows)
        old.do("backup", "create", backup, "--pin", "1h")
        logged = sound.ingest()
        sound.ingest(5, "rows")
        sound.move("log", "files")
        sound.move("rows", "files")
        old.do("folder", sound.name, "--once")
        time.sleep(2 * w.retention)
        old.do("collector", sound.name, "--once")
        latest = sound.ingest(5, "rows")
        logged.update(sound.ingest())
        lost = w.must(op="cut", urls=old.urls, tables=[sound.name])["version"]
        os.remove(next(p for p in files_under(gutted.where["files"]) if p.endswith(".parquet")))

        with Catalog(w, voters=1, restore=(backup, "--keys", "drop", "--grants", "keep")) as new:
            sound.c = gutted.c = new
            w.expect(
                86, (access := new.decided("GET", "/v1/access")[1])["keys"] == [] and access["grants"], "--keys drop revives no key", access
            )
            sound.holds(86, "a backup's pin has kept its data", rows=at_backup)
            for method, path, body in (
                ("POST", "/v1/pins", dict(name="p", version=lost, holder="trial", ttl_ms=10_000)),
                ("GET", f"/v1/tables/{sound.name}/history?after={lost}", None),
            ):
                w.expect(
                    84,
                    "restored" in str(answer := new.decided(method, path, body)) and answer[0] != 200,
                    f"{path} with a lost version gets restored",
                    answer,
                )

            def quarantined(t, when):
                before = files_under(t.home)
                for command in (
                    ["schema", "add-column", t.name, "x", "int"],
                    ["claim", "acquire", t.name, "log", "move"],
                    ["table", "retention", t.name],
                    ["mover", t.name, "--from", "log", "--to", "files", "--leave", "0s", "--once"],
                    ["correct", t.name, "--key", f"id={sorted(t.rows)[25]}", "--set", "note=x"],
                ):
                    w.expect(85, (reply := new.cli(*command))["exit"] != 0, f"{command[:2]} is refused {when}", reply)
                w.expect(85, (reply := t.offer([dict(id=-1)]))["exit"] != 0, f"an ingest is refused {when}", reply)
                new.cli("collector", t.name, "--once")
                w.expect(
                    85, files_under(t.home) == before, f"no store changes {when}", set(files_under(t.home).items()) ^ set(before.items())
                )

            quarantined(sound, "in quarantine")
            w.expect(85, (reply := new.cli("backup", "check"))["exit"] != 0, "the check reports a missing file", reply)
            quarantined(gutted, "after a failed check")
            w.expect(85, (reply := new.cli("publisher", sound.name, "--once"))["exit"] == 0, "the sound table is lifted", reply)

            sound.rows, before = {**at_backup, **logged}, files_under(sound.where["files"])
            for source in ("log", "rows"):
                reply = old.cli("mover", sound.name, "--from", source, "--to", "files", "--leave", "0s", "--once")
                w.expect(86, reply["exit"] != 0 and "restored" in reply["err"], f"the old catalog's mover from {source} is fenced", reply)
            reply = old.cli("correct", sound.name, "--key", f"id={min(latest)}", "--set", "note=x")
            w.expect(86, reply["exit"] != 0 and "restored" in reply["err"], "its corrections are fenced", reply)
            for pin in old.decided("GET", "/v1/pins")[1]["pins"]:
                old.saved("/v1/pins/release", dict(name=pin["name"]))
            old.do("backup", "release", "--yes")
            new.do("backup", "release", "--yes")  # Or neither's collector would free anything.
            old.past_the_horizon()
            old.cli("collector", sound.name, "--once")
            w.expect(
                86,
                files_under(sound.where["files"]) == before,
                "its workers change no file",
                set(files_under(sound.where["files"])) ^ set(before),
            )
            sound.holds(86, "the restored table has the rows of the backup, and the later records of its log")
            sound.move("log", "rows")
            sound.move("rows", "files")
            sound.collect()
            sound.holds(86, "it keeps them as they move")
        need("version" in w.call(op="cut", urls=old.urls, tables=[sound.name]), "the client lost the old catalog")
    with Catalog(w, voters=1, ports=old.ports, restore=(backup, "--keys", "drop", "--grants", "drop")):
        first, second = (w.call(op="cut", urls=old.urls, tables=[sound.name]) for _ in range(2))
        w.expect(
            84,
            "restored" in first.get("problem", "") and second.get("version", 0) > lost,
            "a running Java client fails once as restored, and reads afresh",
            (first, second),
        )


TRIALS = [another_history, too_large_for_a_replica, hostile_reader, restoring]
