"""What the scripts here share: a catalog of one node and, on demand, a Kafka broker, in a temporary directory.

Run a script from the root of a checkout. It exits with 1 if the bug shows, 0 if not, and 2 if it cannot tell.
CONTROL=1 leaves the trigger out. Script NN takes ten loopback ports from BASE_PORT, by default from 11000 + 10 * NN.
Kafka comes from the project's own Maven file. The scripts that use it need Python's confluent_kafka.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
import uuid

import jars

CONTROL = os.environ.get("CONTROL") == "1"
NUMBER = re.match(r"\d*", os.path.basename(sys.argv[0])).group()
PORT = int(os.environ.get("BASE_PORT", 11000 + 10 * int(NUMBER or 0)))
SMALL = ["-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]
JAVA = os.path.join(os.environ["JAVA_HOME"], "bin/java") if os.environ.get("JAVA_HOME") else "java"


def until(condition, what, seconds=120):
    end = time.time() + seconds
    while time.time() < end:
        if condition():
            return
        time.sleep(0.3)
    raise TimeoutError(what)


def envelope(op, lsn, key, status):
    """A record as Debezium sends it under a full replica identity. Each ten positions are one transaction."""
    source = {"lsn": lsn, "sequence": json.dumps([str(lsn // 10 * 10), str(lsn)])}
    return str(key), {"op": op, "before" if op == "d" else "after": {"id": key, "status": status}, "source": source}


def call(path, body=None, headers={}):
    request = urllib.request.Request(os.environ["FEDCAT_URL"] + path, body and json.dumps(body).encode(), {"Fedcat-Level": "18", **headers})
    return json.load(urllib.request.urlopen(request))


def alter(table, edit):
    schema = call(f"/v1/tables/{table.name}/cut")["schema"]["id"]
    change = {"type": "alter", "table": table.name, "schema_id": schema, "edits": [edit]}
    headers = {"Idempotency-Key": f"{call('/v1/clock')['clock_ms']}-{uuid.uuid4().hex}", "Content-Type": "application/json"}
    call("/v1/commits", {"author": "test", "changes": [change]}, headers)


class Rig:
    def __init__(self):
        self.dir, self.children, self.broker = tempfile.mkdtemp(prefix="fedcat-keyed-"), [], None

    def start(self, heap):
        os.environ["FEDCAT_URL"] = f"http://127.0.0.1:{PORT}"
        for name in ("FEDCAT_SQL_URL", "FEDCAT_STORES_FILE"):
            os.environ.pop(name, None)
        self.run("cluster", "up", "--dir", self.dir + "/cluster", "--nodes", "1", "--base-port", str(PORT), "--heap", heap)

    def stop(self):
        for child, how in reversed(self.children):
            child.send_signal(how)
            child.wait()
        self.run("cluster", "down", "--dir", self.dir + "/cluster", check=False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def write(self, name, text):
        with open(f"{self.dir}/{name}", "w") as file:
            file.write(text)
        return file.name

    def spawn(self, name, command, ends_by=signal.SIGKILL, **more):
        child = subprocess.Popen(command, stdout=open(f"{self.dir}/{name}.log", "a"), stderr=subprocess.STDOUT, **more)
        self.children.append((child, ends_by))
        return child

    def env(self, heap):
        return {**os.environ, "FEDCAT_JAVA_OPTS": " ".join([f"-Xmx{heap}", *SMALL])}

    def run(self, *arguments, input="", check=True, heap="768m"):
        done = subprocess.run(["bin/fedcat", *arguments], input=input, text=True, capture_output=True, timeout=240, env=self.env(heap))
        if check and done.returncode:
            raise RuntimeError(f"fedcat {' '.join(arguments)}: {done.stdout}{done.stderr}")
        return done

    def tell(self, *arguments, **more):
        """Runs a command that may fail, and prints what it said. Returns whether it succeeded."""
        done = self.run(*arguments, check=False, **more)
        print(f"$ fedcat {' '.join(arguments)}  [exit {done.returncode}]\n{(done.stdout + done.stderr).strip()[:900]}", flush=True)
        return done.returncode == 0

    def java(self, name):
        return [JAVA, "-Xmx500m", *SMALL, "-cp", jars.class_path(name)]

    def kafka(self):
        self.broker = self.broker or Kafka(self)
        return self.broker

    def create(self, name, columns, upsert, **log):
        """The first column is the key. Without a location, the log is a local one. No row moves by itself."""
        return self.define(
            name,
            json.dumps(
                {
                    "table": f"shop.{name}",
                    **({} if upsert is None else {"upsert": upsert}),
                    "columns": [{"name": n, "type": t, "key": i == 0} for i, (n, t) in enumerate(columns.items())],
                    "sources": [
                        {"name": "log", "kind": "log", "lanes": 1, "location": f"{self.dir}/{name}/log", **log},
                        {"name": "files", "kind": "files", "location": f"{self.dir}/{name}/files"},
                    ],
                }
            ),
        )

    def create_for_envelopes(self):
        """A table of id and status, whose topic `orders` takes what envelope() makes."""
        columns, upsert = {"id": "long", "status": "string", "lsn": "long"}, {"format": "debezium", "order_by": ["lsn"]}
        return self.create("orders", columns, upsert, location=self.kafka().topic("orders"), mapping={"lsn": "source.lsn"})

    def define(self, name, definition):
        self.run("table", "create", "--store-dir", self.dir, "-f", self.write(name + ".yaml", definition))
        return Table(self, f"shop.{name}")


class Table:
    def __init__(self, rig, name):
        self.rig, self.name = rig, name

    def ingest(self, *rows):
        self.rig.run("ingest", self.name, input="".join(json.dumps(row) + "\n" for row in rows))

    def publish(self, **more):
        return self.rig.tell("publisher", self.name, "--once", **more)

    def move(self):
        self.rig.run("mover", self.name, "--from", "log", "--to", "files", "--leave", "0s", "--every", "0s", "--once")

    def sql(self, text):
        return [json.loads(line) for line in self.rig.run("sql", "--json", text).stdout.splitlines()]

    def rows(self, columns):
        return [tuple(row.values()) for row in self.sql(f"SELECT {columns} FROM {self.name} ORDER BY ALL")]


class Kafka:
    def __init__(self, rig):
        from confluent_kafka import Producer
        from confluent_kafka.admin import AdminClient

        self.servers, controller = f"127.0.0.1:{PORT + 2}", f"127.0.0.1:{PORT + 3}"
        java = rig.java("kafka")
        settings = rig.write(
            "kafka.properties",
            "\n".join(
                f"""process.roles=broker,controller node.id=1 log.dirs={rig.dir}/kafka
            listeners=PLAINTEXT://{self.servers},CONTROLLER://{controller} controller.listener.names=CONTROLLER
            controller.quorum.voters=1@{controller} offsets.topic.replication.factor=1 offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1 transaction.state.log.min.isr=1 transaction.state.log.num.partitions=1
            log.retention.ms=-1 log.index.size.max.bytes=262144 log.cleaner.dedupe.buffer.size=8388608""".split()
            ),
        )
        subprocess.run(
            java + ["kafka.tools.StorageTool", "format", "-t", "fedcat-repro-AAAAAAAAA", "-c", settings], check=True, capture_output=True
        )
        rig.spawn("kafka", java + ["kafka.Kafka", settings])
        self.config = {"bootstrap.servers": self.servers, "log_level": 0, "reconnect.backoff.max.ms": 300}
        self.admin = AdminClient(self.config)
        self.admin.list_topics(timeout=120)
        self.new_producer = lambda: Producer({**self.config, "partitioner": "murmur2_random", "enable.idempotence": True})  # As Java's.
        os.environ["FEDCAT_STORES_FILE"] = rig.write(
            "stores.json", json.dumps({f"kafka://{self.servers}": {"schema.registry.url": "none", "avro.schema.directory": "none"}})
        )

    def topic(self, name, partitions=1):
        from confluent_kafka.admin import NewTopic

        self.admin.create_topics([NewTopic(name, partitions, 1)])[name].result(60)
        return f"kafka://{self.servers}/{name}"

    def send(self, topic, *records):
        """Each is a key, a value or None, and perhaps more arguments of produce(). It returns once Kafka has confirmed all."""
        producer, errors = self.new_producer(), []
        producer.list_topics(topic, timeout=30)
        for key, value, *more in records:
            producer.produce(
                topic,
                key=key,
                value=None if value is None else json.dumps(value),
                on_delivery=lambda error, _: error and errors.append(error),
                **dict(*more),
            )
        if producer.flush(60) or errors:
            raise RuntimeError(f"Kafka did not take the records: {errors}")

    def trim(self, topic, end):
        """Deletes the records of partition 0 below that offset, as its retention would."""
        from confluent_kafka import TopicPartition

        for done in self.admin.delete_records([TopicPartition(topic, 0, end)]).values():
            done.result(60)

    def read(self, topic):
        """All records of partition 0."""
        from confluent_kafka import Consumer, TopicPartition

        consumer = Consumer(
            {**self.config, "group.id": "reader", "enable.auto.commit": False, "enable.partition.eof": True, "fetch.wait.max.ms": 50}
        )
        consumer.assign([TopicPartition(topic, 0, 0)])
        records = []
        while (record := consumer.poll(20)) is not None and not record.error():
            records.append(record)
        consumer.close()
        return records


def main(case, heap="256m"):
    """The case returns what is compared, the right value, and the value found."""
    rig, code, line = Rig(), 2, "Cannot tell: the script itself failed."
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        rig.start(heap)
        what, expected, got = case(rig)
        code, line = int(expected != got), f"Expected {what} {expected}; got {got}."
    except Exception:
        traceback.print_exc()
    finally:
        rig.stop()
    print(line, flush=True)
    sys.exit(code)
