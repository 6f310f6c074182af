"""The real Debezium in Kafka Connect, on a real PostgreSQL, with the settings of docs/keyed-tables.md.

The connector's settings are read from that guide's `properties` blocks, so a setting that the guide gains applies here too.
The jars are those of the project's own test. It needs initdb and postgres on the PATH, and Python's psycopg2.
"""

import json
import os
import re
import shutil
import signal
import subprocess

import psycopg2
from rig import PORT, until

# 3,200 characters that do not compress, so PostgreSQL stores them apart from their row.
LONG_TEXT = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 100) i)"


class Debezium:
    def __init__(self, rig):
        self.rig, self.kafka, self.marks = rig, rig.kafka(), 0
        home = rig.dir + "/postgres"
        os.mkdir(home)
        owner = {"cwd": home}
        if os.getuid() == 0:  # PostgreSQL runs under an unprivileged user.
            os.chmod(rig.dir, 0o755)
            shutil.chown(home, "nobody")
            owner["user"] = "nobody"
        subprocess.run(
            ["initdb", "-D", home, "--no-sync", "--no-locale", "-EUTF8", "-Atrust", "-Ushop"], check=True, capture_output=True, **owner
        )
        rig.spawn(
            "postgres",
            [
                "postgres",
                "-D",
                home,
                "-h127.0.0.1",
                f"-p{PORT + 4}",
                "--unix_socket_directories=",
                "--wal_level=logical",
                "--shared_buffers=32MB",
                "--dynamic_shared_memory_type=mmap",
                "--timezone=UTC",
            ],
            signal.SIGQUIT,
            **owner,
        )
        until(lambda: "ready to accept" in open(rig.dir + "/postgres.log").read(), "PostgreSQL did not start")
        self.db = self.connection()
        self.sql("CREATE TABLE marks (id int PRIMARY KEY)")
        self.topic("marks")
        self.java = rig.java("debezium")

    def connection(self):
        connection = psycopg2.connect(host="127.0.0.1", port=PORT + 4, user="shop", dbname="postgres")
        connection.autocommit = True
        return connection.cursor()

    def sql(self, text):
        self.db.execute(text)
        return self.db.fetchall() if self.db.description else None

    def topic(self, table, partitions=1):
        return self.kafka.topic(f"shop.public.{table}", partitions)

    def start(self, more=""):
        """Returns once the snapshot is in Kafka, and the connector streams."""
        worker = f"""bootstrap.servers={self.kafka.servers} listeners=http://127.0.0.1:{PORT + 5} plugin.discovery=service_load
            key.converter=org.apache.kafka.connect.json.JsonConverter value.converter=org.apache.kafka.connect.json.JsonConverter
            offset.storage.file.filename={self.rig.dir}/offsets offset.flush.interval.ms=15000"""
        of_guide = "".join(re.findall(r"```properties\n(.*?)```", open("docs/keyed-tables.md").read(), re.S))
        connector = f"""name=shop {of_guide} {more}
            database.hostname=127.0.0.1 database.port={PORT + 4} database.dbname=postgres database.user=shop database.password=none"""
        self.connect = self.rig.spawn(
            "connect",
            self.java
            + ["org.apache.kafka.connect.cli.ConnectStandalone"]
            + [
                self.rig.write(name, "\n".join(text.split()))
                for name, text in (("worker.properties", worker), ("shop.properties", connector))
            ],
        )
        until(lambda: self.sql("SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'"), "Debezium did not stream")
        self.catch_up()

    def catch_up(self):
        """Returns once all committed changes are in Kafka."""
        self.marks += 1
        self.sql(f"INSERT INTO marks VALUES ({self.marks})")
        until(lambda: any(change["after"]["id"] == self.marks for change in self.changes("marks")), "Debezium did not catch up")

    def changes(self, table):
        return [json.loads(record.value())["payload"] for record in self.kafka.read(f"shop.public.{table}") if record.value()]

    def follow(self, table, columns, partitions=1, mapping={}, **log):
        """A keyed table like examples/orders.yaml."""
        return self.rig.create(
            table,
            {**columns, "lsn": "long"},
            {"format": "debezium", "order_by": ["lsn"]},
            location=self.topic(table, partitions),
            lanes=partitions,
            mapping={"lsn": "source.lsn", **mapping},
            **log,
        )

    def proposal(self, table):
        """The definition that the guide's `table create --from-topic` prints."""
        text = self.rig.run("table", "create", f"shop.{table}", "--from-topic", f"kafka://{self.kafka.servers}/shop.public.{table}").stdout
        print(text, flush=True)
        return text
