"""Rewrites Java sources for their new places: access, packages, imports and Javadoc's links."""

import re
from collections import defaultdict

from placing import heirs_of_packages
from poms import Poms
from tree import BASE, COMMENT_OR_TEXT, IMPORT, QUALIFIED, Place, Source, Tree, code_of

ARRAY = re.compile(r"static final \w+\[\] \w+ =")
LINK = re.compile(r"\{@(link|linkplain|value)([\s*]+)([\w.]*)(#\w+(?:\([^)]*\))?)?([^}]*)\}")


class Names:
    """Gives any text the new names of files, classes and packages."""

    def __init__(self, tree: Tree) -> None:
        self.tree = tree
        self.packages = heirs_of_packages(tree)
        self.paths = {it.path: it.new_path for it in tree.sources.values() if it.path != it.new_path}
        self.jobs = {f"{it.old.module}/{it.name}": f"{it.new.module}/{it.name}" for it in tree.of_kind("test")}

    def in_text(self, text: str) -> str:
        text = re.sub(r"^import io\.fedcat\.([a-z0-9.]+)\.\*;\n", self.wildcard, text, flags=re.M)
        pattern = r"(?P<module>\w[\w/-]*?)/src/\w+/java/[\w/]+\.java|io(?P<dot>[./])fedcat(?:(?P=dot)[a-z]\w*)+(?:(?P=dot)[A-Z]\w*)?"
        text = re.sub(r"\b" + pattern, self.name, text) if "fedcat" in text else text
        return re.sub(r"\b(workers|stores/api|stores/iceberg|engines/splits)/\w+(Test|IT)\b", lambda it: self.jobs.get(it[0], it[0]), text)

    def wildcard(self, line: re.Match[str]) -> str:
        return "".join(f"import {BASE}{it}.*;\n" for it in sorted(self.packages.get(line[1], [line[1]])))

    def name(self, found: re.Match[str]) -> str:
        if found["module"]:
            starts = [0] + [slash.end() for slash in re.finditer("/", found["module"])]
            return next((found[0][:at] + self.paths[found[0][at:]] for at in starts if found[0][at:] in self.paths), found[0])
        name = found[0].replace("/", ".")
        heirs = self.packages.get(name.removeprefix(BASE), set())
        if name in self.tree.classes:
            name = self.tree.classes[name].new_name
        elif len(heirs) == 1:
            name = BASE + min(heirs)
        return name.replace(".", found["dot"])

    def in_java(self, text: str) -> str:
        return re.sub(r"(?:^import .*;\n)+", lambda lines: "".join(sorted(set(lines[0].splitlines(True)))), self.in_text(text), flags=re.M)


def to_be_public(tree: Tree) -> dict[Source, set[int]]:
    public: set[Place] = {
        place for user in tree.sources.values() for place in user.needs if place[0].new.package != user.new.package
    }
    public |= {
        upper for lower, upper in tree.overrides
        if lower[0].new.package != upper[0].new.package and not upper[0].text.startswith("protected", upper[1])
    }
    pairs = tree.followers + [(upper, lower) for lower, upper in tree.overrides if lower[1] >= 0]
    while more := {second for first, second in pairs if first in public} - public:
        public |= more
    offsets = defaultdict(set)
    for source, offset in public:
        offsets[source].add(offset)
    return offsets


class Rewriter:
    def __init__(self, tree: Tree, poms: Poms, names: Names) -> None:
        self.tree = tree
        self.names = names
        self.public = to_be_public(tree)
        self.visible = {(module, kind): poms.visible(module, kind) for module in poms.new for kind in ("main", "test")}

    def rewrite(self, source: Source) -> str:
        text = source.text
        for at in sorted(self.public.get(source, []), reverse=True):
            excuse = '@SuppressWarnings("MutablePublicArray") // Other packages only read it.\n' if ARRAY.match(text, at) else ""
            text = text[:at] + excuse + "public " + text[at:].removeprefix("protected ")
        text = self.with_links(source, text)
        text = self.with_imports(source, text)
        if text == source.text and source.old == source.new and self.names.in_text(text) == text:
            return text
        return re.sub(r"^package .*;", f"package {BASE}{source.new.package};", self.names.in_java(text), 1, re.M)

    def sees(self, source: Source, other: Source) -> bool:
        return other.new.module in self.visible[source.new.module, source.kind] or other in source.uses

    def with_imports(self, source: Source, text: str) -> str:
        def kept(line: re.Match[str]) -> str:
            outer = QUALIFIED.match(line[1])
            other = self.tree.classes.get(outer[0]) if outer else None
            if other is None:
                return line[0]
            is_neighbour = other.new.package == source.new.package and other.old_name == line[1]
            return "" if is_neighbour or not (self.sees(source, other) or line[0] in code_of(text)) else line[0]

        text = IMPORT.sub(kept, text)
        parted = [it for it in source.names if it.old.package == source.old.package and it.new.package != source.new.package]
        lines = "".join(f"import {it.old_name};\n" for it in parted)
        if first := re.search(r"^import (?!static )", text, re.M):
            return text[:first.start()] + lines + text[first.start():]
        return re.sub(r"^package .*;\n\n", lambda it: it[0] + lines + "\n", text, 1, re.M) if lines else text

    def with_links(self, source: Source, text: str) -> str:
        imported = {line[2]: line[1] for line in IMPORT.finditer(text)}
        taken = set(re.findall(r"(?:\b(?:class|record|enum|interface) |^import [\w.]+\.)([A-Z]\w*)\b", code_of(text), re.M))

        def target(name: str) -> Source | None:
            outer = name.partition(".")[0]
            if found := QUALIFIED.match(name):
                return self.tree.classes.get(found[0])
            neighbour = None if outer in taken else f"{BASE}{source.old.package}.{outer}"
            return self.tree.classes.get(imported.get(outer) or neighbour or "")

        def spelled(name: str) -> str:
            other = target(name)
            is_parted = other and other.old.package == source.old.package and other.new.package != source.new.package
            needs_package = is_parted and other not in source.names and not name.startswith(BASE)
            return f"{BASE}{source.old.package}.{name}" if needs_package else name

        def link(found: re.Match[str]) -> str:
            kind, gap, name, member, label = found.groups("")
            other = target(name)
            if other and (other.old != other.new or source.old != source.new) and not self.sees(source, other):
                short = re.sub(r"^([a-z]\w*\.)+", "", name) + member.replace("#", ".")
                return label.strip() if kind == "linkplain" and label.strip() else f"{{@code {label.strip() or short}}}"
            member = re.sub(r"(?<=[(, ])[A-Z][\w.]*", lambda it: spelled(it[0]), member)
            return f"{{@{kind}{gap}{spelled(name)}{member}{label}}}"

        def comment(found: re.Match[str]) -> str:
            if not found[0].startswith("/**"):
                return found[0]
            return re.sub(r"(@(?:throws|see) +)([A-Z][\w.]*)", lambda it: it[1] + spelled(it[2]), LINK.sub(link, found[0]))

        return COMMENT_OR_TEXT.sub(comment, text)
