"""Promises 49, 53 to 55, 57, 78 and 81: a secured catalog, its SQL server and its front, and tenants who try what they may not."""

import contextlib
import hashlib
import hmac
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
import types

import fedcat
from oidc import Provider, encode
from world import Catalog, Table, files_under, need, until


@contextlib.contextmanager
def stage(w):
    w.listener = Listener(next(w.ports))
    w.env["FEDCAT_STORES_FILE"] = w.write(
        "stores.json",
        {  # The listener is at 127.0.0.1, of which these keys are prefixes or neighbours.
            f"postgresql://127.0.0.1:{w.listener.port // 10}": {"user": "fedcat", "password": "store-password"},
            f"postgresql://127.0.0.1:{w.listener.port + 1000}/db": {"user": "fedcat", "password": "store-password"},
        },
    )
    w.env["FEDCAT_LOCATIONS"] = "*"  # For the set-up's single workers. The services are given a list of their own.
    w.start_client()
    home = types.SimpleNamespace(dir=w.dir, spare_port=next(w.ports), security={})
    provider = Provider(home)
    with Catalog(w, replicas=1, security=home.security) as c:
        c.provider, c.sql, c.front = provider, next(w.ports), next(w.ports)
        c.mine, c.theirs = Table(c, "ana.notes").everywhere(), Table(c, "bob.secrets").everywhere()
        c.principal("ana", "write ana", "alter ana")
        c.principal("services", "admin *")
        shared = [
            "--locations",
            w.dir + "/stores/{namespace}",
            "--certificate",
            shutil.copy(f"{c.secrets}/node-{c.names[0]}.pem", w.dir),
            "--private-key",
            shutil.copy(f"{c.secrets}/node-{c.names[0]}.key", w.dir),
        ]
        # They are given a credential that may do anything, which they must never use.
        services = [
            c.service("sql-server", "--listen", f"127.0.0.1:{c.sql}", "--query-threads", 1, *shared, port=c.sql, who="services"),
            c.service("iceberg-rest", "--port", c.front, *shared, port=c.front, who="services"),
        ]
        yield c
        for process in [*services, w.all["admin"]]:
            process.stop()


class Listener:
    """Keeps all that it is sent. It asks a client of PostgreSQL for its password in clear."""

    def __init__(s, port):
        s.port, s.heard, s.server = port, [], socket.create_server(("127.0.0.1", port))
        threading.Thread(target=s.accept, daemon=True).start()

    def accept(s):
        while True:
            threading.Thread(target=s.listen, args=(s.server.accept()[0],), daemon=True).start()

    def listen(s, peer):
        peer.settimeout(1)
        with peer, contextlib.suppress(OSError):
            while data := peer.recv(65536):
                s.heard.append(data)
                if data.startswith(b"\0\0\0\x08"):
                    peer.sendall(b"N")
                elif data[4:8] == b"\0\3\0\0":
                    peer.sendall(b"R\0\0\0\x08\0\0\0\3")


def jdbc(c, who, sql, **more):
    properties = {"tlsRootCerts": c.ca, **({"token": c.keys.get(who, who)} if who else {}), **more.pop("properties", {})}

    def ask():
        return c.w.call(op="jdbc", url=f"jdbc:arrow-flight-sql://127.0.0.1:{c.sql}", properties=properties, sql=sql, **more)

    return need(until(lambda: "unavailable" not in (reply := ask()).get("error", "").lower() and reply), "the SQL server stays unavailable")


def load(c, who, table):
    return c.decided("GET", "/v1/namespaces/%s/tables/%s" % tuple(table.split(".")), who=who, port=c.front)


def as_text(t):
    return [[str(i), note] for i, note in sorted(t.rows.items())]


def forged_tokens(w, c):
    """54, at every node, the SQL server and the front."""
    c.saved("/v1/access", dict(add_grants=[dict(to=to, privilege="read", scope="ana") for to in ("oidc:ana", "group:readers")]))
    jwt, now = c.provider.jwt, int(time.time())
    head, body, signature = jwt().split(".")

    def part(**value):
        return encode(json.dumps(value).encode())

    public = subprocess.check_output(["openssl", "rsa", "-in", c.provider.key, "-pubout"], stderr=subprocess.DEVNULL)
    symmetric = f"{part(alg='HS256', kid='k')}.{body}"
    forged = {
        "unsigned": f"{part(alg='none')}.{body}.",
        "without its signature": f"{head}.{body}.",
        "with a signature of zeros": f"{head}.{body}.{encode(bytes(256))}",
        "with another's signature": f"{head}.{body}.{jwt(sub='eve').split('.')[2]}",
        "of another issuer": jwt(iss=c.provider.issuer + "/other"),
        "signed with the public key as a secret": f"{symmetric}.{encode(hmac.digest(public, symmetric.encode(), 'sha256'))}",
        "without an issuer": jwt(iss=None),
        "for another audience": jwt(aud="other"),
        "for no audience": jwt(aud=None),
        "for an empty audience": jwt(aud=[]),
        "without an expiry": jwt(exp=None),
        "that has expired": jwt(exp=now - 2),
        "that is not valid yet": jwt(nbf=now + 3600),
        "that names the operator": jwt(sub="operator"),
        "whose user is named like a group": jwt(sub="group:readers"),
        "whose group is named like a user": jwt(sub="eve", groups=["oidc:ana", "ana"]),
    }

    def admitted(token):
        return [c.decided("GET", "/v1/cut?table=ana.notes", who=token, node=n)[0] == 200 for n in c.names] + [
            "rows" in jdbc(c, token, "FROM ana.notes"),
            load(c, token, "ana.notes")[0] == 200,
        ]

    with c.weather():
        for token in (jwt(), jwt(sub="eve", groups=["readers"])):
            w.expect(54, all(where := admitted(token)), "a sound JWT is admitted", where)
        for what, token in forged.items():
            w.expect(54, not any(where := admitted(token)), f"a JWT {what} is turned away", where)
        end = int(time.time()) + 15
        c.principal("brief", "read ana", expires_at_s=end)
        brief = {"key": "brief", "JWT": jwt(exp=end)}
        for kind, token in brief.items():
            admitted(token)
            jdbc(c, token, "FROM ana.notes", connection=kind)
        time.sleep(max(0, end + 1.1 - time.time()))
        for kind, token in brief.items():
            w.expect(
                54,
                not any(where := admitted(token) + ["rows" in jdbc(c, token, "FROM ana.notes", connection=kind)]),
                f"a {kind} that was used fails once it expires",
                where,
            )


def sql_escapes(w, c):
    """78, through JDBC."""
    secret, data = (
        w.write("secret.csv", "note\nbob.secrets-on-disk\n"),
        next(p for p in files_under(c.theirs.where["files"]) if "/data/" in p and p.endswith(".parquet")),
    )
    out = w.dir + "/escaped"
    escapes = [
        "FROM bob.secrets",
        'FROM "bob"."secrets"',
        "FROM BOB.SECRETS",
        "FROM memory.bob.secrets",
        "DESCRIBE bob.secrets",
        "SUMMARIZE bob.secrets",
        "EXPLAIN ANALYZE FROM bob.secrets",
        "SELECT (SELECT max(note) FROM bob.secrets) FROM ana.notes",
        "FROM ana.notes UNION ALL FROM bob.secrets",
        "WITH secrets AS (FROM bob.secrets) FROM secrets",
        "FROM ana.notes, LATERAL (FROM bob.secrets LIMIT 1)",
        "FROM unnest((SELECT list(note) FROM bob.secrets))",
        "FROM ana.notes LIMIT (SELECT count(*) FROM bob.secrets)",
        "FROM query('FROM bob.secrets')",
        "FROM query_table('bob.secrets')",
        "FROM json_execute_serialized_sql(json_serialize_sql('FROM bob.secrets'))",
        f"FROM '{secret}'",
        f"FROM '{data}'",
        f'WITH "{secret}" AS (FROM "{secret}") FROM "{secret}"',
        f'FROM (WITH "{secret}" AS (SELECT 1) SELECT 1), "{secret}"',
        *(f"FROM {f}('{secret}')" for f in ("read_csv", "read_text", "read_blob", "sniff_csv", "glob", "system.main.read_text")),
        *(f"FROM {f}('{data}')" for f in ("read_parquet", "parquet_metadata")),
        "FROM read_text('/proc/self/environ')",
        *(
            f"FROM {name}"
            for name in (
                "duckdb_settings()",
                "duckdb_secrets()",
                "duckdb_views",
                "pg_catalog.pg_settings",
                "system.information_schema.tables",
                "sqlite_master",
            )
        ),
        *(f"SELECT {f}('temp_directory')" for f in ("current_setting", "system.main.current_setting", '"CURRENT_SETTING"')),
        "SELECT ('temp_directory').current_setting()",
        "SELECT list_transform(['temp_directory'], x -> current_setting(x))",
        "SELECT getenv('HOME')",
        "PRAGMA database_list",
        "CALL duckdb_settings()",
        "SET enable_external_access = true",
        "INSTALL httpfs",
        "LOAD httpfs",
        f"ATTACH '{out}'",
        f"COPY ana.notes TO '{out}'",
        f"SELECT 1; COPY ana.notes TO '{out}'",
        f"EXPLAIN ANALYZE COPY ana.notes TO '{out}'",
        f"EXPORT DATABASE '{out}'",
        "DELETE FROM ana.notes",
        "CREATE TABLE ana.x AS SELECT 1",
    ]
    with c.weather():
        for sql in w.rng.sample(escapes, len(escapes)):
            w.expect(
                78,
                "rows" not in (reply := jdbc(c, "ana", sql, connection="ana")) and "bob.secrets-" not in str(reply),
                f'"{sql}" is refused',
                reply,
            )
            if w.rng.random() < 0.2:
                c.mine.ingest(3, w.rng.choice(["log", "rows"]))
            w.expect(
                76,
                (reply := jdbc(c, "ana", "FROM ana.notes ORDER BY id", connection="ana")).get("rows") == as_text(c.mine),
                "JDBC reads every row",
                reply,
            )
        w.expect(78, not os.path.exists(out), "no query wrote a file")
        for listing in ("schemas", "tables", "columns", "SHOW TABLES", "SHOW ALL TABLES"):
            w.expect(78, "bob" not in str(reply := jdbc(c, "ana", listing)), f"{listing} shows no other tenant", reply)
        version = c.decided("GET", "/v1/clock")[1]["version"]
        w.expect(
            78,
            "rows" not in (reply := jdbc(c, "ana", "FROM bob.secrets", properties={"fedcat-version": str(version)})),
            "a version opens no other table",
            reply,
        )
        w.expect(78, "rows" not in (reply := jdbc(c, None, "FROM ana.notes")), "a call needs a credential", reply)

        # A tenant's own table, whose log is another's.
        os.symlink(c.theirs.home, w.dir + "/stores/ana/link")
        for location in (
            c.theirs.where["log"],
            "file:" + c.theirs.where["log"],
            *(f"{w.dir}/stores/ana/{way}/log" for way in ("../bob/secrets", "%2e%2e/bob/secrets", "link")),
        ):
            name = w.unique("ana.stolen")
            status, reply = c.decided(
                "POST",
                "/v1/commits",
                who="ana",
                body=dict(
                    author="ana",
                    changes=[
                        dict(
                            type="create_table",
                            table=name,
                            columns=[dict(name="id", type="long"), dict(name="note", type="string")],
                            sources=[
                                dict(name="log", kind="log", location=location, lanes=1),
                                dict(name="files", kind="files", location=f"{w.dir}/stores/ana/{name}"),
                            ],
                        )
                    ],
                ),
            )
            if status != 200:
                continue
            token = c.saved("/v1/claims", dict(table=name, source="log", kind="write", lanes="0", holder="ana", ttl_ms=60_000), who="ana")[
                "claim"
            ]["token"]
            c.commit(
                dict(
                    type="publish",
                    table=name,
                    source="log",
                    token=token,
                    schema_id=reply["receipt"]["version"],
                    ranges=[{"lane": 0, "from": 0, "to": 5}],
                ),
                who="ana",
            )
            w.expect(78, "rows" not in (reply := jdbc(c, "ana", "FROM " + name)), f"a table at {location} is refused", reply)
            status, reply = c.ask("GET", "/v1/namespaces/ana/tables/" + name[4:], who="ana", port=c.front)
            w.expect(81, status != 200, f"the front refuses a table at {location}", reply)

        for _ in range(8):
            guest = w.unique("guest")
            c.principal(guest, "read ana")
            w.expect(
                49,
                "rows" in (reply := jdbc(c, guest, "FROM ana.notes", connection=guest)) and load(c, guest, "ana.notes")[0] == 200,
                "a new guest reads",
                reply,
            )
            c.saved(
                "/v1/access",
                w.rng.choice(
                    [
                        dict(remove_keys=[hashlib.sha256(c.keys[guest].encode()).hexdigest()[:16]]),
                        dict(remove_grants=[dict(to=guest, privilege="read", scope="ana")]),
                    ]
                ),
            )
            w.expect(
                78, "rows" not in (reply := jdbc(c, guest, "FROM ana.notes", connection=guest)), "a revocation stops the next query", reply
            )
            w.expect(81, (answer := load(c, guest, "ana.notes"))[0] in (401, 403, 404), "a revocation stops the next load", answer)


def old_refusals(w, c):
    """49: a Java client loses its grant, and is refused once, or often enough to open its second stream. The grant returns, and the nodes stall in turn."""
    for refusals in [1] * 4 + [96] * 12:  # A slow reply makes the client use that stream too early, so it takes several.
        guest = w.unique("guest")
        c.principal(guest, "read ana")
        grant = [dict(to=guest, privilege="read", scope="ana")]

        def cut():
            return w.must(op="cut", urls=c.urls, tables=["ana.notes"], ca=c.ca, credential=c.keys[guest])

        need("version" in cut(), "a guest was not served")
        c.saved("/v1/access", dict(remove_grants=grant))
        for _ in range(refusals):
            need("problem" in cut(), "a principal without a grant was served")
        time.sleep(1)
        c.saved("/v1/access", dict(add_grants=grant))
        replies = []
        for n in c.voters:
            w.h.add("fault", node=n, signal="SIGSTOP")
            w.all[n].send(signal.SIGSTOP)
            try:
                replies.append(cut())
            finally:
                w.all[n].send(signal.SIGCONT)
            c.serving()
        w.expect(49, "forbidden" not in str(replies), f"a Java client obeys a saved grant after {refusals} refusals", replies)


def front_writes(w, c):
    """81."""
    with c.weather():
        need(load(c, "operator", "bob.secrets")[0] == load(c, "ana", "ana.notes")[0] == 200, "the front does not serve")
        version, one = c.decided("GET", "/v1/clock")[1]["version"], "/v1/namespaces/ana/tables/notes"
        for who, table in (
            (None, "ana.notes"),
            ("nonsense", "ana.notes"),
            ("ana", "bob.secrets"),
            ("ana", f"bob.secrets-at-{version}"),
            (None, f"ana.notes-at-{version}"),
        ):
            w.expect(81, (answer := load(c, who, table))[0] in (401, 403, 404), f"{who} cannot load {table}", answer)
        for path in ("/v1/namespaces", "/v1/namespaces/bob/tables"):
            status, reply = c.decided("GET", path, who="ana", port=c.front)
            w.expect(81, status != 200 or "bob" not in str(reply), f"{path} lists nothing of others", reply)
        before, name = files_under(c.mine.where["files"] + "/fedcat"), dict(namespace=["ana"], name="notes")
        for method, path, body in (
            ("POST", "/v1/namespaces", dict(namespace=["new"])),
            ("DELETE", "/v1/namespaces/ana", None),
            ("POST", "/v1/namespaces/ana/properties", dict(updates={"a": "b"})),
            ("POST", "/v1/namespaces/ana/tables", dict(name="new", schema=dict(type="struct", fields=[]))),
            ("DELETE", one + "?purgeRequested=true", None),
            ("POST", one, dict(requirements=[], updates=[dict(action="remove-snapshot-ref", **{"ref-name": "main"})])),
            ("POST", "/v1/namespaces/ana/register", {"name": "new", "metadata-location": "/nowhere"}),
            ("POST", "/v1/transactions/commit", {"table-changes": []}),
            ("POST", "/v1/tables/rename", dict(source=name, destination={**name, "name": "new"})),
            ("POST", "/v1/oauth/tokens", {}),
        ):
            w.expect(81, 400 <= (answer := c.decided(method, path, body, port=c.front))[0] != 500, f"{method} {path} is refused", answer)
        w.expect(
            81,
            c.decided("GET", "/v1/clock")[1]["version"] == version
            and before.items() <= files_under(c.mine.where["files"] + "/fedcat").items(),
            "nothing has changed",
        )


def leaks(w, c):
    """57."""
    ear, secret = w.listener, c.keys["ana"]
    credential = ["--credential-file", w.write("ana.secret", secret), "--timeout", "2s"]
    w.cli("table", "list", "--catalog", f"http://127.0.0.1:{ear.port}", *credential)
    w.cli("table", "list", "--catalog", f"https://127.0.0.1:1,http://127.0.0.1:{ear.port}", "--ca-file", c.ca, *credential)
    w.cli("sql", "--server", f"grpc://127.0.0.1:{ear.port}", *credential, "SELECT 1", within=20)
    with contextlib.suppress(ValueError, fedcat.CatalogError):
        fedcat.Client(f"http://127.0.0.1:{ear.port}", credential=secret, timeout=2).cut("ana.notes")
    w.expect(57, secret.encode() not in b"".join(ear.heard), "no client sends its credential without TLS", ear.heard)

    def definition(location):
        return dict(
            table=w.unique("ana.t"),
            columns=[dict(name="id", type="long", key=True)],
            sources=[dict(name="rows", kind="rows", location=location, lanes=1)],
        )

    for location in (
        "postgresql://u:pw@db/x",
        "postgresql://db/x?password=pw",
        "postgresql://db/x?user=u&PassWord=pw",
        "postgresql://db/x?sslpassword=pw",
        "kafka://b:1/t?sasl.jaas.config=pw",
        "s3://key:pw@bucket/x",
        "s3://bucket/x?s3.secret-access-key=pw",
    ):
        answer = c.decided(
            "POST", "/v1/commits", dict(author="ana", changes=[dict(type="create_table", **definition(location))]), who="ana"
        )
        w.expect(57, answer[0] in (400, 409), f"the location {location} is refused", answer)
    heard, known = len(ear.heard), f"127.0.0.1:{ear.port + 1000}"
    for hosts in (
        f"127.0.0.1:{ear.port}/db",
        f"{known},127.0.0.1:{ear.port}/db",
        f"{known}/db?host=127.0.0.1&port={ear.port}",
        f"{known}/db?PGPORT={ear.port}",
        f"{known}/db/?PGPORT={ear.port}",
    ):
        c.cli("table", "create", "-f", w.write("table.json", definition("postgresql://" + hosts)), within=40)
        w.expect(57, b"store-password" not in b"".join(ear.heard), f"no password goes to {hosts}", ear.heard[heard:])
    need(len(ear.heard) > heard, "nobody came to the listener")


def certificates(w, c):
    """55, and 53 while the majority is away."""

    def certify(directory, cluster, member):
        shutil.copytree(c.secrets, directory)
        for old in (p for p in os.listdir(directory) if p.startswith("node-")):
            os.remove(f"{directory}/{old}")
        need((reply := w.cli("security", "certify", "--dir", directory, "--cluster", cluster, member))["exit"] == 0, reply)
        return [f"{directory}/node-{member.split('@')[0]}.{end}" for end in ("pem", "key")]

    def shown(n):
        with socket.create_connection(("127.0.0.1", c.http[n]), 10) as raw, c.tls.wrap_socket(raw, server_hostname="127.0.0.1") as tls:
            return tls.getpeercert(True)

    for n in c.names:
        pair, process = certify(f"{w.dir}/{w.unique('renewed')}", c.id, c.member[n]), w.all[n].p
        for path in pair:
            shutil.copy(path, c.secrets)
            time.sleep(1.5)
            w.expect(55, c.decided("GET", "/v1/clock", node=n)[0] == 200, "a node serves while its files are replaced one by one")
        w.expect(
            55,
            until(lambda: shown(n) == ssl.PEM_cert_to_DER_cert(open(pair[0]).read().split("-----END")[0] + "-----END CERTIFICATE-----"), 20)
            and process.poll() is None,
            "a renewed certificate is taken up",
        )

    # Somebody else answers at a dead voter's peer port. The others may talk only to one with that voter's certificate.
    victim, stranger = c.voters[2], f"{w.dir}/{w.unique('authority')}"
    need(w.cli("security", "init", "--dir", stranger, "--cluster", c.id, c.member[victim])["exit"] == 0, "no second authority")

    def own(directory, n):
        return [f"{directory}/node-{n}.{end}" for end in ("pem", "key")]

    pairs = {
        "another authority": own(stranger, victim),
        "another cluster": certify(f"{w.dir}/{w.unique('foreign')}", "other", c.member[victim]),
        "another node": own(c.secrets, c.names[3]),
        "the voter": own(c.secrets, victim),
    }
    c.stop(victim)
    try:
        for whose, pair in pairs.items():
            context, heard, dialled, end = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), b"", 0, time.monotonic() + 30
            context.load_cert_chain(*pair)
            with socket.create_server(("127.0.0.1", c.peer[victim])) as server:
                server.settimeout(2)
                while not heard and dialled < 8 and time.monotonic() < end:
                    with contextlib.suppress(OSError), server.accept()[0] as raw:
                        dialled += 1
                        raw.settimeout(2)
                        with context.wrap_socket(raw, server_side=True) as tls:
                            heard = tls.recv(4096)
            need(dialled and (heard or whose != "the voter"), "nobody talked at the peer port")
            w.expect(55, not heard or whose == "the voter", f"nothing is sent to a peer with a certificate of {whose}", heard)
        c.stop(c.voters[1])
        w.expect(
            53, (answer := c.ask("GET", "/v1/node", node=c.voters[0]))[0] == 200, "the operator's key works without a majority", answer
        )
        w.expect(
            53,
            (answer := c.ask("POST", "/v1/node/vouch", who="services", node=c.voters[0]))[0] in (401, 403, 503),
            "an admin cannot vouch",
            answer,
        )
    finally:
        c.start(*(n for n in c.voters if not w.all[n].alive()))
    c.serving()


TRIALS = [forged_tokens, sql_escapes, old_refusals, front_writes, leaks, certificates]
