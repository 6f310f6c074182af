"""One Kafka broker, from the project's own Maven artifact."""

import subprocess

import jars
from common import LIB, SMALL, WORK, java, listening, spawn, wait_until


class Broker:
    """It takes two ports. Its clients may be sent to another one, at which a proxy listens."""

    def __init__(self, port, *topics, advertised=None):
        self.servers, self.port = f"127.0.0.1:{advertised or port}", port
        self.java = [java("")[0], *SMALL.split(), "-cp", jars.class_path("kafka")]
        with open(WORK + "/kafka.properties", "w") as file:
            file.write(
                "\n".join(
                    f"""process.roles=broker,controller node.id=1 log.dirs={WORK}/kafka controller.listener.names=CONTROLLER
                advertised.listeners=PLAINTEXT://{self.servers} listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}
                controller.quorum.voters=1@127.0.0.1:{port + 1}
                transaction.state.log.replication.factor=1 transaction.state.log.min.isr=1 transaction.state.log.num.partitions=1
                offsets.topic.replication.factor=1 log.index.size.max.bytes=262144 log.cleaner.dedupe.buffer.size=8388608""".split()
                )
            )
        assert (
            spawn([*self.java, "kafka.tools.StorageTool", "format", "-t", "fedcat-repro-AAAAAAAAA", "-c", file.name], "kafka").wait() == 0
        )
        self.start()
        assert spawn([*self.java, LIB + "/Kafka.java", self.servers, "create", *topics], "kafka").wait(100) == 0

    def start(self):
        self.process = spawn([*self.java, "kafka.Kafka", WORK + "/kafka.properties"], "kafka")
        wait_until(lambda: listening(self.port), 90, "Kafka")

    def log(self, topic, **more):
        return dict(name="log", kind="log", location=f"kafka://{self.servers}/{topic}", lanes=1, **more)

    def produce(self, topic, ahead_s=0):
        """A process that sends ten records a second, until its standard input is closed."""
        return spawn(
            [*self.java, LIB + "/Producer.java", self.servers, topic, str(1000 * ahead_s)],
            "producer",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
