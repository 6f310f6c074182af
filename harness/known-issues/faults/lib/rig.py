"""A catalog, Kafka, PostgreSQL, MinIO and fedcat's services, each a process on loopback, in a temporary directory.

Run from the root of a checkout. Script NN takes 30 ports from BASE_PORT, by default from 21000 + 30 * NN.
It needs java, initdb, postgres and minio on the PATH, and Python's confluent_kafka and psutil.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

import jars
import psutil

CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("BASE_PORT", 21000 + 30 * int(re.match(r"\d*", os.path.basename(sys.argv[0])).group() or 0)))
SMALL = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
FEDCAT = os.path.abspath("bin/fedcat")


def within(seconds, condition):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.3)
    return result


def until(condition, what, seconds=120):
    if not (result := within(seconds, condition)):
        raise TimeoutError(what)
    return result


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Process:
    def __init__(self, rig, name, command, **options):
        self.log, self.command, self.options = f"{rig.dir}/{name}.log", list(map(str, command)), options
        rig.processes[name] = self
        self.start()

    def start(self):
        self.child = subprocess.Popen(
            self.command, stdin=subprocess.DEVNULL, stdout=open(self.log, "a"), stderr=subprocess.STDOUT, **self.options
        )
        self.meant_to_run = True

    def send(self, number, family=True):
        try:
            parent = psutil.Process(self.child.pid) if self.child.poll() is None else None
            members = [parent, *(parent.children(recursive=True) if family else [])] if parent else []
        except psutil.NoSuchProcess:
            return
        for member in members:
            try:
                member.send_signal(number)
            except psutil.NoSuchProcess:
                pass

    def stop(self, number=signal.SIGKILL):
        self.meant_to_run = False
        self.send(number, family=number == signal.SIGKILL)
        self.child.wait(90)

    def pause(self, seconds):
        self.send(signal.SIGSTOP)
        time.sleep(seconds)
        self.send(signal.SIGCONT)

    def said(self):
        return open(self.log, errors="replace").read()


class Rig:
    def __init__(self):
        self.dir, self.processes, self.settings = tempfile.mkdtemp(prefix="fedcat-faults-"), {}, {}
        os.chmod(self.dir, 0o755)
        os.mkdir(self.dir + "/tmp")
        os.environ.pop("FEDCAT_SQL_URL", None)
        os.environ.update(FEDCAT_STORES_FILE=self.write("stores.json", "{}"), AWS_EC2_METADATA_DISABLED="true")

    def close(self, keep=False):
        for process in reversed(list(self.processes.values())):
            process.stop()
        if not keep:
            shutil.rmtree(self.dir, ignore_errors=True)

    def write(self, name, text):
        with open(f"{self.dir}/{name}", "w") as file:
            file.write(text)
        return file.name

    def env(self, options=""):
        return {**os.environ, "FEDCAT_JAVA_OPTS": f"-Xmx600m {SMALL} -Djava.io.tmpdir={self.dir}/tmp {options}"}

    def run(self, *arguments, input="", check=True, timeout=240):
        done = subprocess.run([FEDCAT, *map(str, arguments)], input=input, text=True, capture_output=True, timeout=timeout, env=self.env())
        if check and done.returncode:
            raise RuntimeError(f"fedcat {arguments}: {done.stdout}{done.stderr}")
        return done

    def service(self, name, *arguments, options=""):
        return Process(self, name, [FEDCAT, *arguments], env=self.env(options), cwd=self.dir)

    def catalog(self, voters=1, retention=600):
        members = [f"n{i}@127.0.0.1:{PORT + i}:{PORT + 3 + i}" for i in range(voters)]
        self.urls = [f"http://127.0.0.1:{PORT + i}" for i in range(voters)]
        os.environ["FEDCAT_URL"] = ",".join(self.urls)
        os.mkdir(self.dir + "/witness")
        for i, member in enumerate(members):
            config = self.write(
                f"n{i}.json",
                json.dumps(
                    dict(
                        cluster="faults",
                        member=member,
                        peers=members,
                        data_dir=f"{self.dir}/n{i}",
                        witness_dir=self.dir + "/witness",
                        retention_ms=1000 * retention,
                    )
                ),
            )
            self.run("cluster", "found", "--config", config)
            self.service(f"n{i}", "server", "--config", config, options="-Xmx300m")
        until(lambda: self.get("/v1/clock"), "the catalog did not start")

    def get(self, path, urls=None):
        for url in urls or self.urls:
            try:
                request = urllib.request.Request(url + path, headers={"Fedcat-Level": "999"})
                return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=4))
            except Exception:
                pass

    def bounds(self, table):
        cut = until(lambda: self.get("/v1/cut?table=" + table), "no cut")
        return {source["name"]: source["bounds"] for source in cut["tables"][0]["sources"]}

    def health(self, table):
        return next(each for each in until(lambda: self.get("/v1/health"), "no health")["tables"] if each["name"] == table)

    def add_settings(self, location, settings):
        self.settings[location] = settings
        self.write("stores.json", json.dumps(self.settings))
        return location

    def kafka(self, via=PORT + 10, more=""):
        """Clients reach each store at the port 'via', which may be a proxy's."""
        java = ["java", "-Xmx500m", *SMALL.split(), "-cp", jars.class_path("kafka")]
        settings = self.write(
            "kafka.properties",
            "\n".join(
                f"""process.roles=broker,controller node.id=1 log.dirs={self.dir}/kafka
            listeners=PLAINTEXT://127.0.0.1:{PORT + 10},CONTROLLER://127.0.0.1:{PORT + 9} advertised.listeners=PLAINTEXT://127.0.0.1:{via}
            controller.listener.names=CONTROLLER controller.quorum.voters=1@127.0.0.1:{PORT + 9} offsets.topic.replication.factor=1
            transaction.state.log.replication.factor=1 transaction.state.log.min.isr=1 transaction.state.log.num.partitions=1
            auto.create.topics.enable=false log.retention.ms=-1 log.index.size.max.bytes=262144
            log.cleaner.dedupe.buffer.size=8388608 {more}""".split()
            ),
        )
        subprocess.run(
            java + ["kafka.tools.StorageTool", "format", "-t", "fedcat-repro-AAAAAAAAA", "-c", settings], check=True, capture_output=True
        )
        self.broker = {"bootstrap.servers": f"127.0.0.1:{via}", "log_level": 0, "reconnect.backoff.max.ms": 500}
        return Process(self, "kafka", java + ["kafka.Kafka", settings])

    def topic(self, name, partitions=1):
        from confluent_kafka.admin import AdminClient, NewTopic

        admin = AdminClient(self.broker)
        admin.list_topics(timeout=120)
        admin.create_topics([NewTopic(name, partitions, 1)])[name].result(60)
        return f"kafka://{self.broker['bootstrap.servers']}/{name}"

    def producer(self):
        from confluent_kafka import Producer

        return Producer({**self.broker, "enable.idempotence": True, "message.timeout.ms": 0})

    def postgres(self, via=PORT + 11):
        home, owner = self.dir + "/postgres", dict(user="nobody", cwd="/") if os.getuid() == 0 else {}
        os.mkdir(home)
        if owner:
            shutil.chown(home, "nobody")
        subprocess.run(
            ["initdb", "-D", home, "--no-sync", "--no-locale", "-EUTF8", "-Atrust", "-Ufedcat"], check=True, capture_output=True, **owner
        )
        server = Process(
            self,
            "postgres",
            [
                "postgres",
                "-D",
                home,
                "-h127.0.0.1",
                f"-p{PORT + 11}",
                "-N200",
                "--unix_socket_directories=",
                "--shared_buffers=32MB",
                "--dynamic_shared_memory_type=mmap",
                "--max_wal_size=128MB",
            ],
            **owner,
        )
        until(lambda: "ready to accept" in server.said(), "PostgreSQL did not start")
        return self.add_settings(f"postgresql://127.0.0.1:{via}/postgres", {"user": "fedcat"})

    def minio(self, via=PORT + 12):
        os.makedirs(self.dir + "/s3/lake")
        keys = dict(
            MINIO_ROOT_USER="test",
            MINIO_ROOT_PASSWORD="test-secret",
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
            HOME=self.dir,
            GOMAXPROCS="2",
        )
        Process(
            self,
            "minio",
            ["minio", "server", "--quiet", "--address", f"127.0.0.1:{PORT + 12}", self.dir + "/s3"],
            env={**os.environ, **keys},
        )
        until(lambda: listens(PORT + 12), "MinIO did not start")
        os.environ.update(AWS_REGION="us-east-1", AWS_ENDPOINT_URL=f"http://127.0.0.1:{via}")
        return self.add_settings(
            "s3://lake",
            {
                "s3.endpoint": f"http://127.0.0.1:{via}",
                "s3.path-style-access": "true",
                "client.region": "us-east-1",
                "s3.access-key-id": "test",
                "s3.secret-access-key": "test-secret",
            },
        )

    def definition(self, table, columns, sources, **more):
        """The first column is the key. Each source is named after its kind."""
        return self.write(
            table + ".json",
            json.dumps(
                dict(
                    table=table,
                    columns=[dict(name=name, type=type, key=i == 0) for i, (name, type) in enumerate(columns.items())],
                    sources=[dict(name=kind, kind=kind, **source) for kind, source in sources.items()],
                    **more,
                )
            ),
        )

    def create(self, *arguments, **more):
        self.run("table", "create", "-f", self.definition(*arguments, **more))


def lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def main(case):
    """The case returns whether the behaviour was right, and a sentence."""
    rig, code, line = Rig(), 2, "Cannot tell: the script itself failed."
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        right, line = case(rig)
        code = 0 if right else 1
    except Exception:
        traceback.print_exc()
    finally:
        rig.close(keep="KEEP" in os.environ)
    print(line, flush=True)
    os._exit(code)
