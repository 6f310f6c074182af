"""The places that describe the layout: its test, the simulation's points of failure, and the documents."""

import os
import re

from placing import reach
from tree import Tree, read, write

ARCHITECTURE_TEST = "acceptance/src/test/java/io/fedcat/acceptance/ArchitectureTest.java"
POINT = "harness/simulation/src/main/java/io/fedcat/harness/simulation/machine/Point.java"
LAYERS = ["data", "stores/api", "stores/parquet", "stores/core", "scan", "writing", "ingest", "workers", "recovery"]

CYCLES = '''    @ParameterizedTest
    @MethodSource("directories")
    void noPackageUsesOneThatUsesIt(String directory) {
        SliceRule rule = slices().matching("io.fedcat.(**)").should().beFreeOfCycles();
        for (List<String> use : USES_IN_CYCLES) {
            rule = rule.ignoreDependency(resideInAnyPackage("io.fedcat." + use.get(0)), resideInAnyPackage("io.fedcat." + use.get(1)));
        }
        rule.check(CLASSES.that(DescribedPredicate.describe("are in " + directory, type -> directoryOf(type).equals(directory))));
    }
'''
DIRECTORIES = '''    static Stream<String> directories() {
        return CLASSES.stream().map(ArchitectureTest::directoryOf).distinct().sorted();
    }

'''
HELPERS = '''    private static List<String> words(String text) {
        return List.of(text.split(" ", -1));
    }

    /** It goes by where a class was built, since some packages are not named after their module. */
    private static DescribedPredicate<JavaClass> builtIn(Stream<String> modules) {
        List<String> names = modules.toList();
        return DescribedPredicate.describe("are built in " + names, type -> names.contains(moduleOf(directoryOf(type))));
    }

    /** The directory or its nearest parent that has arrows. */
    private static String moduleOf(String directory) {
        int slash = directory.lastIndexOf('/');
        return ARROWS.containsKey(directory) || slash < 0 ? directory : moduleOf(directory.substring(0, slash));
    }

    private static String directoryOf(JavaClass type) {
        String file = type.getBaseComponentType().getSource().map(source -> source.getUri().getSchemeSpecificPart()).orElse("");
        int root = file.indexOf(ROOT);
        return root < 0 ? file : file.substring(root + ROOT.length()).replaceFirst("/target/.*", "");
    }

'''
MODULES = """\
| `data` | batches and values, the decoding of records, the stores' errors, helpers for the disk | model |
| `stores/api` | three store interfaces, with their values, locations and holds | data |
| `stores/parquet` | reading, checking and writing Parquet | `stores/api` |
| other `stores/*` | a local log, Kafka, SQLite, PostgreSQL, and Iceberg on a disk or S3; the tests that each must pass | `stores/api`, \
`stores/parquet` |
| `stores/core` | `Stores`, which opens them; a table's dead rows; the cache's policy | `stores/api` |
| `scan` | a cut as splits; `verify` and `changes`. Its artifact is `fedcat-engines-splits` | client, `stores/core` |
| `writing` | turns, publishing, edits and keyed tables | scan |
| `ingest` | inputs, and what ingests, loads and corrects rows from them | writing |
| `workers` | mover, folder, renderer, follower, collector, inspector, and the pool that runs them with the publishers | ingest |
| `recovery` | a restored table's check, exports, salvages and purges | workers |
"""
NAMES = """\
A module may also use what those use. `writing` and `ingest` have packages under `io.fedcat.workers`, and `scan` has \
`io.fedcat.engines.splits`.
`ArchitectureTest` checks the arrows, and that the packages of a module form no cycle but those that it lists.

"""
CHANGE = """\
- For Java programs: the classes and artifacts that the manual names are where they were, but many others have moved. Change imports of \
`io.fedcat.stores.row`, `.error` and `.disk` to `io.fedcat.data`, and depend on `fedcat-recovery` for `TableRecovery`. \
[The list of moves](journal/layout/moves.txt) has the rest.
"""


def edit(path: str, pattern: str, replacement: str) -> None:
    """The replacement is plain text, in which <same> stands for what was matched."""
    def filled(found: re.Match[str]) -> str:
        return replacement.replace("<same>", found[0])

    text, count = re.subn(pattern, filled, read(path), 1, re.M)
    if not count:
        raise SystemExit(f"Expected {pattern} in {path}; found none. Mend edits.py, undo the rest with 'git reset --hard', and run again.")
    write(path, text)


def arrows(tree: Tree, table: str) -> dict[str, list[str]]:
    """The earlier arrows by directory, with the new modules beside those that they came from."""
    def directory(package: str) -> str:
        found = {it.old.module for it in tree.of_kind("main") if it.old.package.partition(".")[0] == package}
        return package if not found or any(it.partition("/")[0] == package for it in found) else os.path.commonpath(sorted(found))

    heirs = {
        "stores": ["data", "stores", "stores/api", "stores/parquet", "stores/core"],
        "workers": ["writing", "ingest", "workers", "recovery"],
        "engines": ["scan", "engines"],
    }
    result = {}
    for module, used in re.findall(r'Map\.entry\(\s*"(\w+)",\s*List\.of\(([^)]*)\)', table):
        result[directory(module)] = [heir for it in re.findall(r"\w+", used) for heir in heirs.get(it, [directory(it)])]
    result["engines"] = [it for it in [*result["engines"], "scan"] if it != "recovery"]
    result["stores"] = ["model", "data", "stores/api", "stores/parquet"]
    for module in LAYERS:
        result[module] = [it for it in ["model", "client", *LAYERS] if it != module and it in reach(module)]
    return result


def architecture_test(tree: Tree, cycles: list[tuple[str, str]]) -> None:
    def listed(names: tuple[str, ...]) -> str:
        return "List.of(" + ", ".join(f'"{it}"' for it in names) + ")"

    def words(names: list[str]) -> str:
        return f'words("{" ".join(names)}")' if names else "List.of()"

    path = ARCHITECTURE_TEST
    table = arrows(tree, read(path))
    order = sorted(table, key=lambda module: (module == "harness/lab", len(table[module])))
    entries = ", ".join(f'Map.entry("{module}", {words([it for it in order if it in table[module]])})' for module in order)
    edit(path, r"Map\.ofEntries\((?s:.*?);\n", f"""Map.ofEntries({entries}));

    /** Each is a package and one that it uses, which closes a cycle. Let this list only shrink. */
    private static final List<List<String>> USES_IN_CYCLES = List.of({", ".join(map(listed, cycles))});

    private static final String ROOT = Path.of("..").toAbsolutePath().normalize().toUri().getPath();
""")
    edit(path, r"What each module may use besides itself\.", "What each module, or each in a directory, may use besides itself.")
    edit(path, r"\.that\(inModules\(Stream\.of\(module\)\)\)", ".that(builtIn(Stream.of(module)))")
    edit(path, r"inModules\(allowed\)", "builtIn(allowed)")
    edit(path, r"inModules\(modules\(\)\.stream\(\)\)", "builtIn(modules().stream())")
    edit(path, r"(    /\*\*.*\*/\n)?    @Test\n    void amongTheWorkers(?s:.*?)\n    }\n\n", "")
    edit(path, r"    @ParameterizedTest\n    @ValueSource.*\n    void noPackageUsesOneThatUsesIt(?s:.*?)\n    }\n", CYCLES)
    edit(path, r"    @ParameterizedTest\n", DIRECTORIES + "<same>")
    edit(path, r"    private static DescribedPredicate<JavaClass> inModules", HELPERS + "<same>")
    edit(path, r"^import java", "import com.tngtech.archunit.library.dependencies.SliceRule;\nimport java.nio.file.Path;\n<same>")
    edit(path, r"inModules\(Stream<String> modules\)", "inModules(Stream<String> names)")
    edit(path, r'modules\.map\(module -> "io\.fedcat\." \+ module ', 'names.map(name -> "io.fedcat." + name ')
    write(path, read(path).replace("inModules(", "inPackages("))


def simulation() -> None:
    """The same calls as before are points of failure."""
    edit(POINT, r"workers/\|engines/\|", "workers/|recovery/|scan/|engines/(?!rest/export/)|")
    edit(POINT, r"stores/\(cache/\|", "stores/(core/cache/|cached/|")


def documents() -> None:
    edit("ARCHITECTURE.md", r"^\| `workers` \|.*\n", "")
    edit("ARCHITECTURE.md", r"^\| `stores/\*` \|.*\n", MODULES)
    edit("ARCHITECTURE.md", r"(?<=^\| `engines/\*` \| )(a cut as splits; )?", "")
    write("ARCHITECTURE.md", re.sub(r"^(\| `engines/\*` \|.*\| )client, stores", r"\1scan, stores", read("ARCHITECTURE.md"), 1, re.M))
    edit("ARCHITECTURE.md", r"^\[model\]\(model/README\.md\)", NAMES + "<same>")
    edit("workers/README.md", r"\A# .*\n\n", "<same>This page also covers the modules `writing`, `ingest` and `recovery`. "
         "[ARCHITECTURE.md](../ARCHITECTURE.md#modules) says which holds what.\n\n")
    edit("engines/README.md", r"\A# .*\n\n.*", "<same> It also covers the module `scan`, through which they read.")
    edit("CHANGELOG.md", r"^### Upgrading.*\n\n(.+\n)*", "<same>" + CHANGE)
