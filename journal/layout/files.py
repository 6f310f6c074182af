"""What is not a module's Java source: resources, scripts, lists of jobs, links, and the planted bugs."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

from java import Names
from placing import HEIRS
from tree import Tree, git, read, tracked, write

RESOURCE = re.compile(r"(?P<module>.+)/src/(?P<kind>main|test)/resources/(?P<name>(?P<first>[^/]+).*)")


def homes_of_resource(tree: Tree, names: Names, path: str) -> list[str]:
    """A service file goes with its provider, and anything else to each module whose sources name it."""
    found = RESOURCE.fullmatch(path)
    if not found:
        return [path]
    modules = {"scan" if found["module"] == "engines/splits" else found["module"]}
    if found["module"] in HEIRS and found["first"] == "META-INF":
        modules = {tree.classes[it].new.module for it in read(path).split() if it in tree.classes} or modules
    elif found["module"] in HEIRS:
        mention = re.compile(rf'(resources/|"/|getResource\w*\("){re.escape(found["first"])}["/]')
        own = [it for it in tree.of_kind(found["kind"]) if it.old.module == found["module"]]
        modules = {it.new.module for it in own if mention.search(it.text)} or modules
    name = names.in_text(found["name"]) if found["first"] == "META-INF" else found["name"]
    return [f"{module}/src/{found['kind']}/resources/{name}" for module in sorted(modules)]


def with_links(page: str, text: str, moved: dict[str, str]) -> str:
    def link(found: re.Match[str]) -> str:
        target = os.path.normpath(Path(page).parent / found[0])
        return os.path.relpath(moved[target], Path(page).parent) if target in moved else found[0]
    return re.sub(r"(?<=\]\()[^)#\s:]+(?=[)#])", link, text)


def rewrite_others(tree: Tree, names: Names) -> None:
    for path in tracked():
        if path in tree.sources or Path(path).is_symlink() or path == "engines/splits/pom.xml":
            continue
        content = Path(path).read_bytes()
        homes = homes_of_resource(tree, names, path)
        # The journal and the changelog describe the past, so only their links change.
        is_past = path.startswith("journal/") or path == "CHANGELOG.md"
        if path.endswith(".md") or not (is_past or b"\0" in content):
            old = content.decode(errors="surrogateescape")
            text = with_links(path, old, names.paths | {"engines/splits": "scan"}) if path.endswith(".md") else old
            if not is_past and names.in_text(text) != text:
                text = names.in_java(text) if path.endswith(".java") else names.in_text(text)
            if path in (".ci/weights.txt", ".ci/timed.txt"):
                text = realigned(old, text)
            content = text.encode(errors="surrogateescape")
        for home in homes:
            Path(home).parent.mkdir(parents=True, exist_ok=True)
            if home != path or content != Path(path).read_bytes():
                Path(home).write_bytes(content)
        if path not in homes:
            os.remove(path)


def realigned(old: str, new: str) -> str:
    lines = []
    for before, after in zip(old.splitlines(True), new.splitlines(True)):
        name, _, rest = after.partition(" ")
        lines.append(after if before == after else f"{name} {rest.lstrip().rjust(len(before) - len(name) - 1)}")
    jobs = iter(sorted(line for line in lines if not line.startswith("#")))
    return "".join(line if line.startswith("#") else next(jobs) for line in lines)


def renew_planted_bugs(names: Names) -> None:
    """Each that no longer applies, since lines near it have changed, is merged with those changes."""
    for patch in sorted(map(str, Path("harness/planted-bugs").glob("*.patch"))):
        if subprocess.run(["git", "apply", "--check", patch], capture_output=True).returncode == 0:
            continue
        old = git("show", f"HEAD:{patch}")
        renewed = re.split(r"^(?:diff --git|--- a/)", read(patch), maxsplit=1, flags=re.M)[0]
        with tempfile.TemporaryDirectory() as work:
            paths = re.findall(r"^--- a/(\S+)", old, re.M)
            for path in paths:
                write(f"{work}/{path}", git("show", f"HEAD:{path}"))
            subprocess.run(["git", "apply"], input=old, text=True, cwd=work, check=True)
            for path in paths:
                new = names.paths.get(path, path)
                write(f"{work}/base", names.in_text(git("show", f"HEAD:{path}")))
                write(f"{work}/planted", names.in_text(read(f"{work}/{path}")))
                merged = subprocess.run(["git", "merge-file", "--stdout", "--theirs", new, f"{work}/base", f"{work}/planted"],
                                        capture_output=True, check=True).stdout
                renewed += subprocess.run(["diff", "-u", "--label", f"a/{new}", "--label", f"b/{new}", new, "-"],
                                          input=merged, capture_output=True).stdout.decode()
        write(patch, renewed)
        print(f"Renewed {patch}.")
