"""One Kafka broker, from the jars that the project names."""

import json
import os
import subprocess

import jars
from rig import ENV, JAVA, PORT, REUSE, WORK, T, need, source, spawn, write

BROKER = f"127.0.0.1:{PORT + 4}"
CLIENT = {"bootstrap.servers": BROKER, "log_level": 0, "enable.metrics.push": False}


def broker(**settings):
    """Starts it, and makes these its settings in the stores file."""
    ENV["FEDCAT_STORES_FILE"] = write(
        "stores.json", json.dumps({"kafka://" + BROKER: {"schema.registry.url": "none", "avro.schema.directory": "none", **settings}})
    )
    os.chmod(ENV["FEDCAT_STORES_FILE"], 0o600)
    if REUSE:
        return
    properties = write(
        "kafka.properties",
        "\n".join(
            f"""process.roles=broker,controller node.id=1 log.dirs={WORK}/kafka
        listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:{PORT + 5} controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:{PORT + 5} offsets.topic.replication.factor=1 log.index.size.max.bytes=262144
        transaction.state.log.replication.factor=1 transaction.state.log.min.isr=1 transaction.state.log.num.partitions=1
        log.cleaner.dedupe.buffer.size=8388608""".split()
        ),
    )
    java = ["java", "-Xmx400m", *JAVA.split(), "-cp", jars.class_path("kafka")]
    subprocess.run(
        [*java, "kafka.tools.StorageTool", "format", "-t", "rows-cluster-AAAAAAAAA", "-c", properties], check=True, capture_output=True
    )
    return spawn(*java, "kafka.Kafka", properties)


def topic(name=T, lanes=1, **more):
    """Creates it, and returns a log on it."""
    from confluent_kafka.admin import AdminClient, NewTopic

    admin = AdminClient(CLIENT)
    admin.list_topics(timeout=120)
    admin.create_topics([NewTopic(name, lanes, 1, config={"retention.ms": "-1"})])[name].result()
    return source("log", location=f"kafka://{BROKER}/{name}", lanes=lanes, **more)


def produce(values, name=T, lane=0, key=None):
    """A value is bytes, or None for a tombstone, or is sent as JSON."""
    from confluent_kafka import Producer

    producer, errors = Producer(CLIENT), []
    for value in values:
        producer.produce(
            name,
            value if value is None or isinstance(value, bytes) else json.dumps(value),
            key,
            partition=lane,
            on_delivery=lambda error, _: error and errors.append(error),
        )
    need(producer.flush(60) == 0 and not errors, f"the broker took no records: {errors}")
