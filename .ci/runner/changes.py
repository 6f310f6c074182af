"""What a change can touch, by the modules' poms."""

import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import PurePosixPath
from xml.etree import ElementTree

from jobs import ROOT, Job, Script, TestClass, When, files

# Scripts run bin/fedcat, which is built from this module and all that it uses.
PROGRAM = "harness/lab"
# Folders outside the modules that no test class runs on. A change there touches the scripts that name the folder.
SCRIPTED = ("harness/", "python/")


@dataclass(frozen=True)
class Module:
    uses: frozenset[str]
    tests_use: frozenset[str]
    shares_its_tests: bool = False


@dataclass(frozen=True)
class Reach:
    """The modules whose tests may now end otherwise, and the folders of scripts that changed."""

    modules: frozenset[str] = frozenset()
    folders: frozenset[str] = frozenset()
    program: bool = False
    everything: bool = False

    def touches(self, job: Job) -> bool:
        if isinstance(job, TestClass):
            return self.everything or job.module in self.modules
        assert isinstance(job, Script)
        if self.everything or self.program or job.when is When.ALWAYS:
            return True
        return any(place in job.line for place in self.modules | self.folders) or (bool(self.modules) and "mvnw" in job.line)


def modules() -> dict[str, Module]:
    poms = {name.removesuffix("/pom.xml"): ElementTree.parse(ROOT / name) for name in files() if name.endswith("/pom.xml")}
    directories = {pom.findtext("{*}artifactId"): directory for directory, pom in poms.items()}
    found = {}
    for directory, pom in poms.items():
        needed = [(directories.get(it.findtext("{*}artifactId")), it.findtext("{*}scope")) for it in pom.iterfind(".//{*}dependency")]
        found[directory] = Module(
            frozenset(other for other, scope in needed if other and scope != "test"),
            frozenset(other for other, _ in needed if other),
            any(goal.text == "test-jar" for goal in pom.iterfind(".//{*}goal")),
        )
    return found


def reach(changed: Iterable[str], graph: dict[str, Module]) -> Reach:
    """A file that no rule here places touches everything."""
    built: set[str] = set()
    tested: set[str] = set()
    folders: set[str] = set()
    for name in changed:
        module = module_of(name, graph)
        if name.startswith("journal/"):
            continue
        if (name.endswith(".md") and "/src/" not in name) or (not module and name.startswith(SCRIPTED)):
            readers = readers_of(name)
            tested |= {reader for file in readers if (reader := module_of(file, graph))}
            scripts = [file for file in [name, *readers] if file.startswith(SCRIPTED) and not module_of(file, graph)]
            folders |= {"/".join(file.split("/")[:2]) if file.startswith("harness/") else "python/" for file in scripts}
        elif module:
            is_private = name.startswith(f"{module}/src/test/") and not graph[module].shares_its_tests
            (tested if is_private else built).add(module)
        else:
            return Reach(everything=True)
    while more := {name for name, module in graph.items() if module.uses & built} - built:
        built |= more
    tested |= built | {name for name, module in graph.items() if module.tests_use & built}
    return Reach(frozenset(tested), frozenset(folders), PROGRAM in built)


def module_of(name: str, graph: dict[str, Module]) -> str | None:
    return next((str(parent) for parent in PurePosixPath(name).parents if str(parent) in graph), None)


def readers_of(name: str) -> list[str]:
    """The tests and scripts that may read this file, as those do that run a guide's commands."""
    path = PurePosixPath(name)
    patterns = ["-e", path.name, "-e", f'"{path.stem}"'] if path.suffix == ".md" else ["-e", name]
    command = ["git", "grep", "--untracked", "--files-with-matches", "--fixed-strings", *patterns, "--"]
    places = ["*/src/test/*", *SCRIPTED, ":!*/src/main/*", ":!*.md"]
    return subprocess.run([*command, *places], cwd=ROOT, text=True, stdout=subprocess.PIPE).stdout.splitlines()


def since(base: str) -> list[str]:
    """The files that differ from where this branch left base, committed or not. A moved one counts under both names."""
    command = ["git", "diff", "-z", "--name-only", "--no-renames", "--merge-base", base, "--"]
    diff = subprocess.run(command, cwd=ROOT, text=True, capture_output=True)
    if diff.returncode:
        raise SystemExit(f"expected a commit after --changed; found {base}: {diff.stderr.strip()}")
    new = subprocess.check_output(["git", "ls-files", "-z", "--others", "--exclude-standard"], cwd=ROOT, text=True)
    return [name for name in (diff.stdout + new).split("\0") if name]
