"""What the scripts share: a cluster in a temporary directory, on loopback ports from a given one."""

import base64
import hashlib
import http.client
import json
import os
import re
import secrets
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"
PRESENT = os.path.abspath("bin/fedcat")


def release(commit):
    """The directory of a built earlier release."""
    return subprocess.check_output(["harness/upgrade/release", commit], text=True).strip()


def until(condition, seconds):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end:
        time.sleep(0.3)
    return found


class Rig:
    def __init__(self, port):
        self.port = port + int(os.environ.get("PORT_SHIFT", 0))
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="fedcat-core-"))
        self.cluster, self.children, self.tls = self.dir + "/cluster", [], None
        self.env = {k: v for k, v in os.environ.items() if k == "FEDCAT_BUILD_DIR" or not k.startswith("FEDCAT_")}
        self.env.update(
            XDG_STATE_HOME=self.dir + "/state", FEDCAT_JAVA_OPTS="-Xmx512m -XX:TieredStopAtLevel=1", AWS_EC2_METADATA_DISABLED="true"
        )

    def up(self, nodes=1, secured=False, program=PRESENT, heap="256m"):
        done = self.run(
            "cluster",
            "up",
            "--dir",
            self.cluster,
            "--nodes",
            str(nodes),
            "--base-port",
            str(self.port),
            "--heap",
            heap,
            *["--secured"] * secured,
            program=program,
        )
        self.env.update(re.findall(r"export (FEDCAT_\w+)='?([^'\s]+)", done.stdout + done.stderr))
        self.ports = [int(url.rsplit(":", 1)[1]) for url in self.env["FEDCAT_URL"].split(",")]
        if secured:
            self.tls = ssl.create_default_context(cafile=self.env["FEDCAT_CA_FILE"])
            self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def env_of(self, who=None, program=PRESENT):
        env = dict(self.env, **({"FEDCAT_CREDENTIAL_FILE": f"{self.dir}/{who}.secret"} if who else {}))
        if program != PRESENT:
            env.pop("FEDCAT_BUILD_DIR", None)
        return env

    def run(self, *arguments, who=None, program=PRESENT, input="", check=True):
        done = subprocess.run(
            [program, *arguments], env=self.env_of(who, program), input=input, text=True, capture_output=True, timeout=170
        )
        if check and done.returncode:
            raise RuntimeError(f"fedcat {' '.join(arguments)}: {done.stdout[-300:]} {done.stderr[-900:]}")
        return done

    def serve(self, *arguments, who=None):
        log = open(f"{self.dir}/{arguments[0]}.log", "a")
        self.children.append(subprocess.Popen([PRESENT, *arguments], env=self.env_of(who), stdout=log, stderr=log))
        return self.children[-1]

    def call(self, path, body=None, who=None, port=None, headers=()):
        """The status and the body. The status is 0 if nobody answers."""
        headers, address = {"Content-Type": "application/json", **dict(headers)}, ("127.0.0.1", port or self.ports[0])
        if self.tls:
            headers["Authorization"] = "Bearer " + open(self.env_of(who)["FEDCAT_CREDENTIAL_FILE"]).read().strip()
            connection = http.client.HTTPSConnection(*address, context=self.tls, timeout=20)
        else:
            connection = http.client.HTTPConnection(*address, timeout=20)
        try:
            connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            text = reply.read().decode(errors="replace")
            return reply.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as failure:
            return 0, repr(failure)
        finally:
            connection.close()

    def commit(self, *changes, who=None):
        return self.call("/v1/commits", {"author": "test", "changes": list(changes)}, who)

    def table(self, name):
        return self.call("/v1/cut?table=" + name)[1]["tables"][0]

    def principal(self, who, *grants):
        """Each grant is a privilege and a scope, as in 'read shop'."""
        secret = "fedcat_key_" + base64.urlsafe_b64encode(secrets.token_bytes(32)).decode().rstrip("=")
        status, reply = self.call(
            "/v1/access",
            {
                "add_keys": [{"sha256": hashlib.sha256(secret.encode()).hexdigest(), "principal": who}],
                "add_grants": [dict(zip(("privilege", "scope"), grant.split()), to=who) for grant in grants],
            },
        )
        assert status == 200, reply
        with open(os.open(f"{self.dir}/{who}.secret", os.O_CREAT | os.O_WRONLY, 0o600), "w") as out:
            out.write(secret)

    def place(self, table):
        return f"{self.dir}/stores/{table.replace('.', '/')}"

    def create(self, table, log=(), more=(), **how):
        """A table of a key `id` and a `note`, with a log, a row store and files."""
        at = self.place(table)
        return self.run(
            "table",
            "create",
            "-f",
            "-",
            **how,
            input=json.dumps(
                {
                    "table": table,
                    "columns": [{"name": "id", "type": "long", "key": True}, {"name": "note", "type": "string"}],
                    "sources": [
                        {"name": "log", "kind": "log", "lanes": 1, "location": at + "/log", **dict(log)},
                        {"name": "rows", "kind": "rows", "lanes": 1, "location": at + "/rows"},
                        {"name": "files", "kind": "files", "location": at + "/files"},
                    ],
                    **dict(more),
                }
            ),
        )

    def ingest(self, table, rows, source="log", **how):
        return self.run("ingest", table, "--source", source, input="".join(json.dumps(row) + "\n" for row in rows), **how)

    def sql(self, query, **how):
        return [json.loads(line) for line in self.run("sql", "--json", query, **how).stdout.splitlines()]

    def stop(self, child):
        child.terminate()
        try:
            child.wait(15)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()

    def close(self):
        for child in self.children:
            self.stop(child)
        self.run("cluster", "down", "--dir", self.cluster, check=False)
        shutil.rmtree(self.dir, ignore_errors=True)


def main(test, port):
    """The test gives whether the bug shows, and a sentence."""
    rig = Rig(port)
    try:
        shows, sentence = test(rig)
        code = int(bool(shows))
    except Exception as failure:
        traceback.print_exc()
        code, sentence = 2, f"Expected the steps to run; got {failure!r:.300}."
    finally:
        rig.close()
    print(sentence, flush=True)
    sys.exit(code)
