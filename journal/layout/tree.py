"""The checkout as it is before the move: its Java sources, and what each uses."""

import re
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

HERE = Path(__file__).resolve().parent
BASE = "io.fedcat."
SOURCE = re.compile(r"(.+)/src/(main|test)/java/io/fedcat/(.+)/([\w-]+)\.java")
QUALIFIED = re.compile(r"io\.fedcat(?:\.[a-z]\w*)+\.[A-Z]\w*")
IMPORT = re.compile(r"^import (io\.fedcat[a-z0-9.]*\.([A-Z][\w.]*));\n", re.M)
COMMENT_OR_TEXT = re.compile(r'"""(?:\\.|[^\\])*?"""|"(?:\\.|[^"\\\n])*"|\'(?:\\.|[^\'\\\n])+\'|//[^\n]*|/\*.*?\*/', re.S)
T = TypeVar("T")


def git(*arguments: str) -> str:
    return subprocess.check_output(["git", *arguments], text=True)


def maven(*arguments: str) -> None:
    subprocess.run(["./mvnw", "--batch-mode", "--quiet", "--threads", "6", *arguments], check=True)


def tracked() -> list[str]:
    return git("ls-files", "-z").split("\0")[:-1]


def read(path: str) -> str:
    return Path(path).read_bytes().decode()


def write(path: str, text: str) -> None:
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(text.encode())


def closure(start: Iterable[T], step: Callable[[T], Iterable[T]]) -> set[T]:
    found = set(start)
    waiting = list(found)
    while waiting:
        new = set(step(waiting.pop())) - found
        found |= new
        waiting += new
    return found


@dataclass(frozen=True, order=True)
class Home:
    module: str
    package: str


@dataclass(eq=False)
class Source:
    path: str
    kind: str
    name: str
    old: Home
    new: Home
    text: str
    uses: set["Source"] = field(default_factory=set)
    users: set["Source"] = field(default_factory=set)
    names: set["Source"] = field(default_factory=set)
    """What its code calls by a simple name."""
    needs: set[tuple["Source", int]] = field(default_factory=set)
    """The declarations that it uses and that are not public."""

    def __lt__(self, other: "Source") -> bool:
        return self.path < other.path

    @property
    def old_name(self) -> str:
        return f"{BASE}{self.old.package}.{self.name}"

    @property
    def new_name(self) -> str:
        return f"{BASE}{self.new.package}.{self.name}"

    @property
    def new_path(self) -> str:
        return f"{self.new.module}/src/{self.kind}/java/{self.new_name.replace('.', '/')}.java"


Place = tuple[Source, int]


def code_of(text: str) -> str:
    """Without comments, strings, and imports that only those need."""
    code = COMMENT_OR_TEXT.sub(" ", text)
    words = set(re.findall(r"\w+", IMPORT.sub("", code)))
    return IMPORT.sub(lambda line: line[0] if line[2].rpartition(".")[2] in words else "", code)


class Tree:
    def __init__(self) -> None:
        self.sources: dict[str, Source] = {}
        for path in tracked():
            if found := SOURCE.fullmatch(path):
                home = Home(found[1], found[3].replace("/", "."))
                self.sources[path] = Source(path, found[2], found[4], home, home, read(path))
        self.classes = {source.old_name: source for source in sorted(self.sources.values(), key=lambda it: it.kind == "main")}
        self.overrides: list[tuple[Place, Place]] = []
        self.followers: list[tuple[Place, Place]] = []

    def of_kind(self, kind: str) -> list[Source]:
        return [source for source in self.sources.values() if source.kind == kind]

    def find_uses(self, compiled: set[str]) -> None:
        """The compiler reads these modules. For the others, their imports are enough."""
        for source in self.sources.values():
            if source.old.module not in compiled:
                for name in QUALIFIED.findall(code_of(source.text)):
                    self.note_use(source, name)
        for line in self.ask_javac(compiled):
            match line.split():
                case ["uses", path, name]:
                    self.note_use(self.sources[path], name)
                case ["names", path, name] if name in self.classes:
                    self.sources[path].names.add(self.classes[name])
                case ["needs", path, place]:
                    self.sources[path].needs.add(self.place(place))
                case ["overrides", first, second]:
                    self.overrides.append((self.place(first), self.place(second)))
                case ["with", first, second]:
                    self.followers.append((self.place(first), self.place(second)))

    def place(self, text: str) -> Place:
        path, _, offset = text.partition(":")
        return self.sources[path], int(offset)

    def note_use(self, user: Source, name: str) -> None:
        used = self.classes.get(name)
        if used and used is not user and (used.kind == "main" or used.old.module == user.old.module):
            user.uses.add(used)
            used.users.add(user)

    def ask_javac(self, modules: set[str]) -> list[str]:
        listing = "target/layout-class-path.txt"
        maven("-Dquick", "-Plong", "-pl", ",".join(sorted(modules)), "-am",
              "compile", "dependency:build-classpath", f"-Dmdep.outputFile={listing}")
        jars = dict.fromkeys(jar for module in sorted(modules) for jar in read(f"{module}/{listing}").split(":"))
        with tempfile.TemporaryDirectory() as work:
            write(f"{work}/jars", ":".join(jars))
            write(f"{work}/sources", "\n".join(path for path, source in self.sources.items() if source.old.module in modules))
            return subprocess.check_output(["java", str(HERE / "Uses.java"), f"{work}/jars", f"{work}/sources"], text=True).splitlines()
