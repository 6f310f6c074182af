"""`fedcat up --secured`, unchanged, with a tenant (mallory: admin on the namespace evil) and a victim (fin: admin on finance)."""

import base64
import hashlib
import http.client
import json
import os
import secrets
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import traceback

FEDCAT = os.path.abspath("bin/fedcat")


def say(*w):
    print(time.strftime("%H:%M:%S"), *w, flush=True)


def until(f, seconds):
    end = time.time() + seconds
    while True:
        v = f()
        if v or time.time() > end:
            return v
        time.sleep(0.5)


class Up:
    def __init__(self, dir=None, options=("--nodes", "1")):
        self.top = None if dir else os.path.realpath(tempfile.mkdtemp(prefix="fedcat-up-"))
        self.dir, self.options = dir or self.top + "/c", options
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("FEDCAT_")}
        if self.top:
            self.env["XDG_STATE_HOME"] = self.top + "/state"

    def start(self):
        for _ in range(5):
            r = self.fedcat(
                "up", "--secured", "--dir", self.dir, "--base-port", str(6600 + secrets.randbelow(30) * 10), *self.options, timeout=600
            )
            if r[0] == 0:
                break
            say(r[1][-300:])
            self.fedcat("cluster", "down", "--dir", self.dir)
            shutil.rmtree(self.dir, ignore_errors=True)
        assert r[0] == 0, r
        return self.attach()

    def attach(self):
        for line in open(self.dir + "/env"):
            k, v = line.strip()[7:].split("=", 1)
            self.env[k] = v.strip("'")
        self.ports = [int(u.rsplit(":", 1)[1]) for u in self.env["FEDCAT_URL"].split(",")]
        self.tls = ssl.create_default_context(cafile=self.env["FEDCAT_CA_FILE"])
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.keys = {"operator": open(self.env["FEDCAT_CREDENTIAL_FILE"]).read().strip()}
        self.front = int(self.status()["iceberg_url"].rsplit(":", 1)[1])
        self.principal("mallory", "admin evil")
        self.principal("fin", "admin finance")
        return self

    def status(self):
        return json.loads(self.fedcat("cluster", "status", "--dir", self.dir, "--json")[1].splitlines()[-1])

    def log(self, service):
        return open(f"{self.dir}/services/{service}/service.log", errors="replace").read()

    def principal(self, who, *grants):
        path = f"{self.dir}/{who}.secret"
        if not os.path.exists(path):
            secret = "fedcat_key_" + base64.urlsafe_b64encode(secrets.token_bytes(32)).decode().rstrip("=")
            r = self.call(
                "POST",
                "/v1/access",
                dict(
                    add_keys=[dict(sha256=hashlib.sha256(secret.encode()).hexdigest(), principal=who)],
                    add_grants=[dict(to=who, privilege=g.split()[0], scope=g.split()[1]) for g in grants],
                ),
            )
            assert r[0] == 200, r
            with open(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), "w") as out:
                out.write(secret)
        self.keys[who] = open(path).read()

    def fedcat(self, *args, who=None, stdin="", timeout=120):
        env = dict(self.env, **({"FEDCAT_CREDENTIAL_FILE": f"{self.dir}/{who}.secret"} if who else {}))
        d = subprocess.run(
            [FEDCAT, *args], env=env, input=stdin, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout
        )
        return d.returncode, d.stdout.strip()

    def call(self, method, path, body=None, who="operator", port=None, timeout=70):
        c = http.client.HTTPSConnection("127.0.0.1", port or self.ports[0], context=self.tls, timeout=timeout)
        try:
            c.request(
                method,
                path,
                None if body is None else json.dumps(body, separators=(",", ":"), ensure_ascii=False).encode(),
                {"Content-Type": "application/json", "Authorization": "Bearer " + self.keys[who]},
            )
            r = c.getresponse()
            data = r.read()
            try:
                return r.status, json.loads(data)
            except ValueError:
                return r.status, data.decode(errors="replace")
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e)
        finally:
            c.close()

    def commit(self, who, *changes, port=None):
        return self.call("POST", "/v1/commits", dict(author=who, changes=list(changes)), who, port)

    def place(self, table):
        return f"{self.dir}/stores/{table.replace('.', '/')}"

    def definition(self, table, columns=None, sources=None):
        at = self.place(table)
        return dict(
            type="create_table",
            table=table,
            columns=columns or [dict(name="id", type="long", key=True), dict(name="note", type="string")],
            sources=sources
            if sources is not None
            else [
                dict(name="log", kind="log", lanes=1, location=at + "/log", move=dict(to="files", leave="0s", every="1s")),
                dict(name="files", kind="files", location=at + "/files"),
            ],
        )

    def victim(self, table, rows=3):
        """A table of the victim with some rows."""
        path = f"{self.dir}/{table}.json"
        d = self.definition(table)
        del d["type"]
        json.dump(d, open(path, "w"))
        r = self.fedcat("table", "create", "-f", path, who="fin")
        assert r[0] == 0, r
        r = self.fedcat("ingest", table, who="fin", stdin="".join(json.dumps(dict(id=i, note="SECRET")) + "\n" for i in range(rows)))
        assert r[0] == 0, r

    def load(self, who, table, timeout=70):
        return self.call("GET", "/v1/namespaces/%s/tables/%s" % tuple(table.split(".")), who=who, port=self.front, timeout=timeout)

    def close(self):
        self.fedcat("cluster", "down", "--dir", self.dir)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.top, ignore_errors=True)


def run(test, **options):
    """The test returns 1 (the bug shows) or 0, and a sentence."""
    w = Up(**options)
    try:
        code, sentence = test(w.start())
    except BaseException as e:
        traceback.print_exc()
        code, sentence = 2, repr(e)[:300]
    finally:
        w.close()
    print(["OK:", "BUG:", "SET-UP FAILED:"][code], sentence)
    sys.exit(code)
