"""What there is to run: the test classes of the tree, and the scripts."""

import os
import re
import subprocess
from dataclasses import dataclass
from enum import Enum
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
OUTPUT = ROOT / "target/ci"
README = "readme"
TEST_SOURCE = re.compile(r"(?P<module>.+)/src/test/java/(?P<path>.+/(?P<name>\w+(Test|IT)))\.java")


class When(Enum):
    """The smallest run that has a script."""

    ALWAYS = "always"
    SHORT = "short"
    WHOLE = "whole"


@dataclass(frozen=True)
class Job:
    name: str

    @property
    def output(self) -> Path:
        """Where its log and its tests' reports go."""
        return OUTPUT / self.name

    @property
    def directory(self) -> Path:
        return ROOT

    @property
    def is_long(self) -> bool:
        raise NotImplementedError

    def command(self) -> list[str]:
        raise NotImplementedError

    def matches(self, pattern: str) -> bool:
        return fnmatchcase(self.name, pattern) or fnmatchcase(self.name.rpartition("/")[2], pattern)


@dataclass(frozen=True)
class Script(Job):
    line: str
    classes: frozenset[str] = frozenset()
    """The test classes that it has to run."""
    when: When = When.WHOLE

    @property
    def is_long(self) -> bool:
        return self.when is When.WHOLE

    def command(self) -> list[str]:
        return ["bash", "-o", "pipefail", "-c", self.line]


@dataclass(frozen=True)
class TestClass(Job):
    module: str
    qualified: str

    @property
    def directory(self) -> Path:
        return ROOT / self.module

    @property
    def is_it(self) -> bool:
        return self.name.endswith("IT")

    @property
    def is_long(self) -> bool:
        return self.name.endswith("LongIT")

    def command(self) -> list[str]:
        """A JVM like the one that Maven would start, without the seconds that Maven takes to get there."""
        target = self.directory / "target"
        # Failsafe runs on the module's jar, and Surefire on its classes.
        plugin = "failsafe" if self.is_it else "surefire"
        jars = list(target.glob("fedcat-*-SNAPSHOT.jar")) if self.is_it else []
        class_path = [target / "test-classes", *(jars or [target / "classes"]), (target / "test-class-path.txt").read_text()]
        return [
            str(ROOT / ".ci/alone"),
            *(["env", "FEDCAT_TEST_NODES=1"] if self.is_it else []),
            *["sh", "-c", 'exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" "$@"', "java"],
            "-ea",
            *self.options(plugin),
            f"-Dbasedir={self.directory}",
            "-Djqwik.reporting.onlyfailures=true",
            f"-Djqwik.database={self.output}/jqwik-database",
            "-cp",
            os.pathsep.join(map(str, class_path)),
            "org.junit.platform.console.ConsoleLauncher",
            "execute",
            "--select-class",
            self.qualified,
            "--reports-dir",
            str(self.output),
            "--fail-if-no-tests",
            "--disable-banner",
            "--disable-ansi-colors",
            "--details-theme",
            "ascii",
        ]

    def options(self, plugin: str) -> list[str]:
        pom = ElementTree.parse(self.directory / "pom.xml")
        settings = f"{{*}}build/{{*}}plugins/{{*}}plugin[{{*}}artifactId='maven-{plugin}-plugin']/{{*}}configuration/{{*}}"
        properties = pom.findall(settings + "systemPropertyVariables/*")
        arguments = pom.findtext(settings + "argLine") or pom.findtext("{*}properties/{*}argLine") or ""
        return arguments.split() + [f"-D{it.tag.partition('}')[2]}={it.text}" for it in properties]


def lines_of(text: str) -> list[str]:
    return [line for whole in text.splitlines() if (line := whole.strip()) and not line.startswith("#")]


def files() -> list[str]:
    listed = subprocess.check_output(["git", "ls-files", "--cached", "--others", "--exclude-standard"], cwd=ROOT, text=True)
    return [file for file in sorted(set(listed.splitlines())) if (ROOT / file).exists()]


def test_classes() -> list[TestClass]:
    return [
        TestClass(f"{found['module']}/{found['name']}", found["module"], found["path"].replace("/", "."))
        for file in files()
        if (found := TEST_SOURCE.fullmatch(file))
        and re.search(rf"^(public |final )*class {found['name']}\b", (ROOT / file).read_text(), re.MULTILINE)
    ]


def select(scripts: str, patterns: list[str], in_part: bool = False) -> list[Job]:
    """The jobs that the patterns name. Without any, the scripts and every *IT: the README's command runs each *Test.

    That command takes over ten minutes and cannot be narrowed, so for a run of only a part each *Test is a job in its place.
    """
    in_memory = {Path(line).stem for line in lines_of((ROOT / ".mvn/in-memory-tests.txt").read_text())}
    classes = test_classes()
    short = frozenset(test.qualified for test in classes if not test.is_it or Path(test.name).name in in_memory)
    named = (line.split(maxsplit=2) for line in lines_of(scripts))
    jobs: list[Job] = [Script(name, line, short if name == README else frozenset(), When(when)) for name, when, line in named]
    if not patterns and in_part:
        return [job for job in [*jobs, *classes] if job.name != README]
    if not patterns:
        return jobs + [test for test in classes if test.is_it]
    jobs += classes
    if unknown := [pattern for pattern in patterns if not any(job.matches(pattern) for job in jobs)]:
        raise SystemExit(f"expected the name of a job; found {', '.join(unknown)}. '--list \"*\"' prints them all.")
    return [job for job in jobs if any(map(job.matches, patterns))]
