"""Somebody else's Iceberg tables, kept by a stock Spark from Maven's jars."""

import json
import os
import subprocess

import jars
from rig import ENV, PORT, WORK, start

MERGE_ON_READ = "'write.delete.mode'='merge-on-read', 'write.update.mode'='merge-on-read'"
_spark = []


def _start():
    options = f"""master=local[1] ui.enabled=false driver.bindAddress=127.0.0.1 driver.host=127.0.0.1 driver.port={PORT + 8}
        blockManager.port={PORT + 9} sql.shuffle.partitions=1 sql.jsonGenerator.ignoreNullFields=false sql.defaultCatalog=lake
        sql.extensions=org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions sql.catalog.lake.type=hadoop
        sql.catalog.lake=org.apache.iceberg.spark.SparkCatalog sql.catalog.lake.warehouse=file:{WORK}/lake""".split()
    opens = [f"--add-opens=java.base/{p}=ALL-UNNAMED" for p in ("sun.nio.ch", "java.nio", "java.lang", "sun.util.calendar")]
    return start(
        "java",
        "-Xmx1g",
        "-XX:ActiveProcessorCount=2",
        "-XX:TieredStopAtLevel=1",
        "-Duser.timezone=UTC",
        f"-Djava.io.tmpdir={WORK}",
        "-Dio.netty.tryReflectionSetAccessible=true",
        *opens,
        *["-Dspark." + o for o in options],
        "-cp",
        jars.class_path("spark"),
        os.path.join(os.path.dirname(os.path.abspath(__file__)), "Owner.java"),
        cwd=WORK,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env={**ENV, "SPARK_LOCAL_IP": "127.0.0.1"},
    )


def spark(statements):
    """Runs statements with semicolons between them, and returns the rows of the last."""
    if not _spark:
        _spark.append(_start())
    for statement in filter(str.strip, statements.split(";")):
        print(" ".join(statement.split()), file=_spark[0].stdin, flush=True)
        reply = _spark[0].stdout.readline()
        if not reply.startswith("["):
            raise RuntimeError(f"Spark failed on {statement}: {reply[:300]}")
    return [list(row.values()) for row in json.loads(reply)]


def directory_of(owned):
    return f"{WORK}/lake/" + owned.replace(".", "/")
