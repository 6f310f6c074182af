"""Decides the module and package of each source."""

import re
from collections import Counter, defaultdict
from functools import cache

from tree import HERE, Home, Place, Source, Tree, closure, git

LISTED_AT = "9929a886"
"""The list of moves knows the classes of this commit. Later ones are placed by what they use, and by what uses them."""

BELOW = {
    "data": ["model"],
    "stores/api": ["data"],
    "stores/parquet": ["stores/api"],
    "stores/iceberg": ["stores/parquet"],
    "stores/log": ["stores/api"],
    "stores/kafka": ["stores/api"],
    "stores/jdbc": ["stores/api"],
    "stores/s3": ["stores/iceberg"],
    "stores/core": ["stores/api"],
    "stores/contract": ["stores/core"],
    "scan": ["stores/core", "client"],
    "writing": ["scan"],
    "ingest": ["writing"],
    "workers": ["ingest"],
    "recovery": ["workers"],
    "engines/iceberg-rest": ["scan", "stores/iceberg"],
}
"""The order of the modules. Those that are not named here may use any of them."""

HEIRS = {
    "stores/api": ["data", "stores/api", "stores/core"],
    "stores/iceberg": ["stores/parquet", "stores/iceberg", "engines/iceberg-rest"],
    "engines/splits": ["scan", "recovery"],
    "workers": ["writing", "ingest", "workers", "recovery"],
}
"""The modules that are divided, and among which, from the lowest."""

SHOWN = {"Stores", "StoreSettings", "CutSource", "TableScan", "WorkerContext", "Running", "Mover", "Route", "Ingester", "ResumableIngest",
         "TableCorrector", "Correction"}
"""The manual shows these, so they keep their packages."""

MOST_DRAGGED = 12


def reach(module: str) -> set[str]:
    return closure([module], lambda it: BELOW.get(it, []))


def may_use(module: str, other: str) -> bool:
    if module in BELOW and (other in BELOW or other == "client"):
        return other in reach(module)
    return True


def follow_the_list(tree: Tree) -> set[Source]:
    """Returns the sources that it names one by one."""
    homes: dict[tuple[str, str], Home] = {}
    for line in (HERE / "moves.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            module, package, old, *names = line.split()
            homes.update({(old, name): Home(module, package) for name in names})
    named = set()
    for source in tree.sources.values():
        if source.kind == "main":
            stays = Home("scan", source.old.package) if source.old.module == "engines/splits" else source.old
            source.new = homes.get((source.old.package, source.name)) or homes.get((source.old.package, "*")) or stays
            if (source.old.package, source.name) in homes:
                named.add(source)
    return named


def place_new_classes(new: list[Source]) -> None:
    """One that only the classes of one new package use, among those of its old package, goes with them."""
    listed = {source: source.new for source in new}
    for _ in new:
        for source in new:
            homes = {user.new for user in source.users if user.kind == "main" and user.old == source.old}
            if len(homes) == 1 and source.name not in SHOWN:
                home = homes.pop()
                if all(may_use(user.new.module, home.module) for user in source.users if user.kind == "main"):
                    source.new = home
    for source in new:
        if source.new != listed[source]:
            print(f"{source.old_name} is new, and follows its users to {source.new.package} in {source.new.module}.")


def breaches(tree: Tree) -> list[tuple[Source, Source]]:
    return sorted((user, used) for user in tree.of_kind("main") for used in user.uses if not may_use(user.new.module, used.new.module))


def keep_the_order(tree: Tree) -> None:
    """Where a class uses a higher module, it goes up or the other comes down, whichever drags fewer classes along."""
    for user, used in breaches(tree):
        low, high = user.new, used.new
        if may_use(low.module, high.module):
            continue
        up = closure([user], lambda it: [by for by in it.users if by.kind == "main" and not may_use(by.new.module, high.module)])
        down = closure([used], lambda it: [of for of in it.uses if not may_use(low.module, of.new.module)])
        ways = [(down, low), (up, high)]
        ways = [(group, home) for group, home in ways if len(group) <= MOST_DRAGGED and all(can_go(it, home, group) for it in group)]
        if ways:
            group, home = min(ways, key=lambda way: len(way[0]))
            print(f"{user.old_name} in {low.module} would use {used.old_name} in {high.module}, against the order.")
            print(f"  So these go to {home.package} in {home.module}: {' '.join(sorted(it.name for it in group))}")
            for source in group:
                source.new = home
    if left := breaches(tree):
        lines = [f"  {user.old_name} in {user.new.module} uses {used.old_name} in {used.new.module}" for user, used in left]
        raise SystemExit("\n".join(["Nothing was changed, since these classes break the order of the modules:", *lines,
                                    "End that use, or give one of each pair a line in moves.txt."]))


def can_go(source: Source, home: Home, group: set[Source]) -> bool:
    return (
        source.old.module in HEIRS
        and source.name not in SHOWN
        and all(may_use(home.module, it.new.module) for it in source.uses - group)
        and all(may_use(it.new.module, home.module) for it in source.users - group if it.kind == "main")
    )


def with_helpers(test: Source) -> set[Source]:
    return closure([test], lambda it: [used for used in it.uses if used.kind == "test"])


def subject_of(tree: Tree, test: Source) -> Source | None:
    subject = tree.classes.get(re.sub(r"(Test|(Long)?IT)$", "", test.old_name))
    return subject if subject and subject.kind == "main" else None


def module_of_test(tree: Tree, test: Source) -> str:
    heirs = HEIRS[test.old.module]
    used = {it for helper in with_helpers(test) for it in helper.uses if it.kind == "main"}
    modules = {it.new.module for it in used}
    if test.old.module == "stores/iceberg" and any(it.name == "Stores" for it in used):
        # It finds the store as a service.
        modules.add("stores/iceberg")
    subject = subject_of(tree, test)
    if subject and test.name.endswith("Test"):
        modules.add(subject.new.module)
    fit = [heir for heir in heirs if not any(it != heir and heir in reach(it) for it in modules)]
    return fit[0] if modules & {*heirs} else test.old.module if test.old.module in heirs else heirs[0]


@cache
def needed_by_other_packages(tree: Tree) -> set[Place]:
    return {place for user in tree.of_kind("main") for place in user.needs if place[0].new.package != user.new.package}


def hidden_from(tree: Tree, test: Source) -> list[Source]:
    """The owner of each declaration that would have to become public only for this test, if that left its package."""
    return [it for it, _ in test.needs - needed_by_other_packages(tree) if it.kind == "main"]


def package_of_test(tree: Tree, test: Source, packages: dict[str, set[str]]) -> str:
    """That of its subject, or else the one whose hidden parts it needs most."""
    if subject := subject_of(tree, test):
        return subject.new.package
    near = hidden_from(tree, test)
    if not near and test.old.package not in packages.get(test.old.package, {test.old.package}):
        near = [it for it in test.uses if it.kind == "main" and it.old.package == test.old.package]
    votes = Counter(it.new.package for it in sorted(near))
    return votes.most_common(1)[0][0] if votes else test.old.package


def place_tests(tree: Tree) -> None:
    packages = heirs_of_packages(tree)
    tests = tree.of_kind("test")
    for test in tests:
        test.new = Home(module_of_test(tree, test) if test.old.module in HEIRS else test.old.module, package_of_test(tree, test, packages))
    # A helper goes to the lowest module that needs it, and the others get it from that one's test jar.
    runs = {test for test in tests if not test.users or re.search("(Test|IT)$", test.name)}
    helped = defaultdict(set)
    for test in runs:
        for helper in with_helpers(test):
            helped[helper].add(test.new)
    for test in tests:
        if test.old.module in HEIRS and helped[test]:
            lowest = min(sorted(helped[test]), key=lambda home: HEIRS[test.old.module].index(home.module))
            has_lost_its_package = test.new.package not in packages.get(test.old.package, {test.new.package})
            follows = test not in runs and not hidden_from(tree, test) and test.old.package in packages
            test.new = Home(lowest.module, lowest.package if has_lost_its_package or follows else test.new.package)
        if test.new.package not in packages.get(test.old.package, {test.new.package}):
            test.new = Home(test.new.module, min(packages[test.old.package], key=len))
    # A test without a subject is named for its module, if that has its own packages.
    for test in tests:
        if test.new.package == test.old.package and not hidden_from(tree, test) and test in runs:
            root = {"recovery": "recovery", "engines/iceberg-rest": "engines.rest.export"}.get(test.new.module)
            is_in_the_root = test.old.package == test.old.module.replace("/", ".")
            if root and is_in_the_root and test.new.module != test.old.module and not subject_of(tree, test):
                test.new = Home(test.new.module, root)


def heirs_of_packages(tree: Tree) -> dict[str, set[str]]:
    packages = defaultdict(set)
    for source in tree.of_kind("main"):
        packages[source.old.package].add(source.new.package)
    return dict(packages)


def place(tree: Tree) -> None:
    named = follow_the_list(tree)
    divided = {package for package, heirs in heirs_of_packages(tree).items() if heirs != {package}}
    tree.find_uses({*HEIRS} | {source.old.module for source in tree.sources.values() if source.old.package in divided})
    known = set(git("ls-tree", "-r", "--name-only", LISTED_AT).splitlines())
    new = [it for it in tree.of_kind("main") if it.path not in known and it not in named and it.old.module in HEIRS]
    place_new_classes(new)
    keep_the_order(tree)
    # A class may take several steps down.
    for _ in range(3):
        end_new_cycles(tree, set(new))
    place_tests(tree)
    paths = Counter(source.new_path for source in tree.sources.values())
    if twice := [path for path, count in paths.items() if count > 1]:
        raise SystemExit(f"Nothing was changed, since two classes would become each of {twice}. Give one a line in moves.txt.")


def uses_in_cycles(tree: Tree) -> dict[tuple[Home, Home], list[tuple[Source, Source]]]:
    """Uses of one package by another of its module, without which there would be no cycle. The slightest are picked."""
    uses = defaultdict(list)
    for user in tree.of_kind("main"):
        for used in user.uses:
            if user.new != used.new and user.new.module == used.new.module:
                uses[user.new, used.new].append((user, used))
    kept: dict[Home, set[Home]] = defaultdict(set)
    closing = {}
    for (start, end), pairs in sorted(uses.items(), key=lambda it: (-len(it[1]), it[0])):
        if start in closure([end], lambda it: kept[it]):
            closing[start, end] = sorted(pairs)
        else:
            kept[start].add(end)
    return closing


def end_new_cycles(tree: Tree, new: set[Source]) -> None:
    """A new class that the division of its package puts into a cycle goes to the other side, if that ends one."""
    for (start, end), pairs in uses_in_cycles(tree).items():
        if any(user.old != used.old for user, used in pairs):
            continue
        down = closure([used for _, used in pairs], lambda it: [of for of in it.uses if of.new == end])
        up = closure([user for user, _ in pairs], lambda it: [by for by in it.users if by.new == start and by.kind == "main"])
        for group, old, home in [(down, end, start), (up, start, end)]:
            if group <= new and all(it.new == old for it in group):
                before = len(uses_in_cycles(tree))
                for source in group:
                    source.new = home
                if len(uses_in_cycles(tree)) < before:
                    print(f"These are new, and go to {home.package} to end a cycle: {' '.join(sorted(it.name for it in group))}")
                    break
                for source in group:
                    source.new = old


def cycles(tree: Tree) -> list[tuple[str, str]]:
    closing = sorted(uses_in_cycles(tree).items())
    for (start, end), pairs in closing:
        examples = " ".join(f"{user.name}>{used.name}" for user, used in pairs[:4])
        print(f"A cycle in {start.module}: {start.package} uses {end.package} ({examples}{' ...' if pairs[4:] else ''}).")
    return [(start.package, end.package) for (start, end), _ in closing]
