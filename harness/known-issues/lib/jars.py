"""The jars of the servers and drivers that the scripts start. A script has no network, so the runner asks for them first."""

import fcntl
import hashlib
import subprocess
from pathlib import Path

KEPT = Path("target/known-issues").absolute()
GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath"


def _listing(*artifacts: str) -> str:
    entry = "<dependency><groupId>{}</groupId><artifactId>{}</artifactId><version>{}</version></dependency>"
    entries = "".join(entry.format(*artifact.split(":")) for artifact in artifacts)
    head = "<modelVersion>4.0.0</modelVersion><groupId>test</groupId><artifactId>test</artifactId><version>1</version>"
    return f"<project>{head}<dependencies>{entries}</dependencies></project>"


POMS = {
    "kafka": Path("local/src/main/resources/io/fedcat/local/stores/kafka.pom").read_text(),
    "spark": _listing("org.apache.spark:spark-sql_2.13:4.1.1", "org.apache.iceberg:iceberg-spark-runtime-4.1_2.13:1.12.0"),
}


def class_path(name: str) -> str:
    KEPT.mkdir(parents=True, exist_ok=True)
    found = KEPT / f"{name}-{hashlib.sha256(POMS[name].encode()).hexdigest()[:12]}.txt"
    with found.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not found.exists():
            pom = found.with_suffix(".pom")
            pom.write_text(POMS[name])
            subprocess.run(["./mvnw", "--batch-mode", "--quiet", "--file", pom, f"-Dmdep.outputFile={found}", GOAL], check=True)
    return found.read_text().strip()


def of_fedcat() -> str:
    """The class path of the launcher's newest build."""
    return f"{max(Path('target/launcher').glob('[0-9]*'), key=lambda build: build.stat().st_mtime)}/*"
