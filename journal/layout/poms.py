"""Writes the poms of the new modules, and gives each module the dependencies that its classes now need."""

import re
from dataclasses import dataclass, field

from placing import BELOW, HEIRS, reach, with_helpers
from tree import Source, Tree, closure, read, tracked, write

NEW = {
    "data": "Batches and values, the decoding of records, the stores' errors, and helpers for the disk.",
    "stores/parquet": "Reading, checking and writing Parquet files.",
    "stores/core": "What opens a table's stores, with its dead rows and the policy of its cache.",
    "writing": "How rows enter a table and change: turns, publishing, edits and keyed tables.",
    "ingest": "Inputs, and what ingests, loads and corrects rows from them.",
    "recovery": "What checks a restored table, exports and salvages its rows, and purges deleted ones.",
}
DESCRIBED_ANEW = {
    "scan": "What every reader of a table shares: a held cut, its tables as splits, their changes and their verification.",
    "stores/api": "The interfaces of a log, a row store and a file store, with their values, locations and holds.",
    "workers": "What moves, folds, renders, inspects and collects a table's rows, and the pool that runs a table's workers.",
}
PACKAGES = {
    "itu": "com.ethlo.time",
    "caffeine": "com.github.benmanes.caffeine",
    "zstd-jni": "com.github.luben.zstd",
    "lz4-java": "net.jpountz",
    "jackson-dataformat-csv": "com.fasterxml.jackson.dataformat.csv",
    "java-merge-sort": "com.fasterxml.sort",
    "commons-compress": "org.apache.commons.compress",
}
"""Of the libraries whose packages are not named after their group."""

PINNED = {"zstd-jni", "lz4-java"}
"""These stay in their module as well. One level further down, the older versions of Kafka's client would win over them."""

DEPENDENCY = re.compile(r"(?:^    <!--(?:(?!-->).)*-->\n)?^    <dependency>\n.*?^    </dependency>\n", re.M | re.S)
DEPENDENCIES = re.compile(r"^  <dependencies>\n(.*?)^  </dependencies>\n", re.M | re.S)
TEST_JAR = """      <!-- The tests of higher modules use this one's fixtures. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
"""


def tag(text: str, name: str) -> str:
    found = re.search(f"<{name}>(.*?)</{name}>", text)
    return found[1] if found else ""


@dataclass
class Pom:
    text: str
    dependencies: list[str] = field(default_factory=list)

    @staticmethod
    def of(text: str) -> "Pom":
        section = DEPENDENCIES.search(text)
        return Pom(text, DEPENDENCY.findall(section[1]) if section else [])

    @property
    def artifact(self) -> str:
        return tag(self.text.partition("</parent>")[2], "artifactId")

    def drop(self, dependency: str) -> None:
        self.dependencies.remove(dependency)
        self.text = self.text.replace(dependency, "", 1)

    def add(self, dependency: str) -> None:
        """Behind the last one of its kind, so that those that were there still come first on the class path."""
        def rank(it: str) -> tuple[bool, bool]:
            return tag(it, "scope") == "test", tag(it, "groupId") != "io.fedcat"
        before = [it for it in self.dependencies if rank(it) <= rank(dependency)]
        same = [it for it in before if rank(it) == rank(dependency)]
        anchor = (same or before or ["\n  <dependencies>\n"])[-1]
        self.text = self.text.replace(anchor, anchor + dependency, 1)
        self.dependencies = Pom.of(self.text).dependencies


class Poms:
    def __init__(self, tree: Tree) -> None:
        self.tree = tree
        self.old = {path.removesuffix("/pom.xml"): Pom.of(read(path)) for path in tracked() if path.endswith("/pom.xml")}
        self.new = {module: Pom.of(pom.text) for module, pom in self.old.items() if module != "engines/splits"}
        self.new["scan"] = Pom.of(re.sub(r" *<relativePath>.*\n", "", self.old["engines/splits"].text))
        for module in NEW:
            start = self.old["stores/api" if "/" in module else "workers"].text.partition("</parent>")[0]
            self.new[module] = Pom.of(f"{start}</parent>\n\n  <artifactId>fedcat-{module.replace('/', '-')}</artifactId>\n"
                                      "  <description></description>\n\n  <dependencies>\n  </dependencies>\n</project>\n")
        for module, description in (NEW | DESCRIBED_ANEW).items():
            self.new[module].text = re.sub("(?<=<description>).*(?=</description>)", description, self.new[module].text, 1)
        self.modules = {pom.artifact: module for module, pom in self.new.items()}
        heirs = {heir for all in HEIRS.values() for heir in all}
        for module in [*BELOW, *sorted(self.new.keys() - BELOW.keys())]:
            self.add_modules(module, "main", directly=module in heirs)
        for donor in HEIRS:
            self.divide_libraries(donor)
        for module in self.new:
            self.add_modules(module, "test", directly=False)
            self.add_test_jars(module)
        for donor in HEIRS:
            self.add_stores_for_tests(donor)

    def sources(self, module: str, kind: str) -> set[Source]:
        own = {it for it in self.tree.of_kind(kind) if it.new.module == module}
        return own if kind == "main" else {helper for test in own for helper in with_helpers(test)}

    def declared(self, module: str, scopes: tuple[str, ...]) -> set[str]:
        """Also in a profile."""
        return {
            self.modules[tag(it, "artifactId")]
            for it in re.findall("<dependency>.*?</dependency>", self.new[module].text, re.S)
            if tag(it, "artifactId") in self.modules and tag(it, "scope") in scopes and not tag(it, "type")
        }

    def visible(self, module: str, kind: str) -> set[str]:
        """The modules that its sources of that kind are compiled against."""
        passed_on = ("", "compile") if kind == "main" else ("", "compile", "runtime")
        direct = self.declared(module, (*passed_on, "provided", *(["test"] if kind == "test" else [])))
        return {module} | closure(direct, lambda it: self.declared(it, passed_on))

    def dependency(self, module: str, kind: str, type: str = "") -> str:
        lines = ["<groupId>io.fedcat</groupId>", f"<artifactId>{self.new[module].artifact}</artifactId>",
                 "<version>${project.version}</version>"]
        lines += [f"<type>{type}</type>"] if type else []
        lines += ["<scope>test</scope>"] if kind == "test" else []
        return "    <dependency>\n" + "".join(f"      {line}\n" for line in lines) + "    </dependency>\n"

    def add_modules(self, module: str, kind: str, directly: bool) -> None:
        used = {it.new.module for source in self.sources(module, kind) for it in source.uses if it.kind == "main"} - {module}
        for other in sorted(used, key=lambda it: (-len(reach(it)), it)):
            is_named = other in self.declared(module, ("", "compile"))
            if other not in self.visible(module, kind) or (directly and not is_named and other != "model"):
                for weaker in [it for it in self.new[module].dependencies if self.modules.get(tag(it, "artifactId")) == other]:
                    self.new[module].drop(weaker)
                self.new[module].add(self.dependency(other, kind))

    def add_test_jars(self, module: str) -> None:
        for other in sorted({it.new.module for it in self.sources(module, "test")} - {module}):
            self.new[module].add(self.dependency(other, "test", "test-jar"))
            pom = self.new[other]
            if TEST_JAR not in pom.text:
                if "\n    <plugins>\n" not in pom.text:
                    pom.text = pom.text.replace("</project>", "\n  <build>\n    <plugins>\n    </plugins>\n  </build>\n</project>")
                pom.text = pom.text.replace("\n    <plugins>\n", "\n    <plugins>\n" + TEST_JAR, 1)

    def divide_libraries(self, donor: str) -> None:
        for library in self.old[donor].dependencies:
            if tag(library, "groupId") == "io.fedcat":
                continue
            artifact = tag(library, "artifactId")
            package = PACKAGES.get(artifact, tag(library, "groupId")) + "."
            kind = "test" if tag(library, "scope") == "test" else "main"
            users = [heir for heir in HEIRS[donor] if any(package in it.text for it in self.sources(heir, kind))]
            # No source names it, so there is no telling who needs it.
            for heir in users or HEIRS[donor]:
                if artifact not in [tag(it, "artifactId") for it in self.new[heir].dependencies]:
                    self.new[heir].add(library)
            tests_need_it = any(package in it.text for it in self.sources(donor, "test"))
            stays = donor in users or artifact in PINNED or (tests_need_it and not set(users) & reach(donor))
            if users and donor in self.new and not stays:
                self.new[donor].drop(library)

    def add_stores_for_tests(self, donor: str) -> None:
        """Tests find stores as services, so their sources do not show that they need them."""
        stores = sorted(it for it in self.declared(donor, ("test",)) if it.startswith("stores/")) if donor in self.new else []
        for heir in HEIRS[donor]:
            tests = {it for it in self.sources(heir, "test") if it.old.module == donor}
            used = closure(tests, lambda it: it.uses)
            if any(it.name in ("Stores", "ParquetFiles") for it in used):
                for store in stores:
                    if store != "stores/contract" and store not in self.visible(heir, "test"):
                        self.new[heir].add(self.dependency(store, "test"))

    def save(self) -> None:
        for module, pom in self.new.items():
            write(f"{module}/pom.xml", pom.text)
        root = read("pom.xml")
        for old, new in {
            "stores/api": ["data", "stores/api", "stores/parquet", "stores/core"],
            "engines/splits": ["scan"],
            "workers": ["writing", "ingest", "workers", "recovery"],
        }.items():
            root = root.replace(f"    <module>{old}</module>\n", "".join(f"    <module>{it}</module>\n" for it in new))
        write("pom.xml", root)
