"""Judges what wide.py records: cuts, the keyed table, and `fedcat changes`."""

import collections
import math
from collections.abc import Callable
from typing import Any, NamedTuple

from values import SPAN

Events = dict[str, list[dict[str, Any]]]
Report = Callable[[str, Any, str], None]


class Write(NamedTuple):
    """What one write does to one key. An UPDATE keeps its row's order."""

    stamp: int
    row: tuple[int, int] | None
    sent: float
    acknowledged: float


def check(by: Events, violation: Report, counts: collections.Counter[str]) -> None:
    for gap in by["minority"]:
        counts["seconds without a majority"] += round(gap["at"] - gap["t0"])
        for e in by["cut"] + by["query"] + by["keyed_query"] + by["schema"] + by["pin"]:
            if gap["t0"] < e["t0"] and e["at"] < gap["at"] and not e.get("pin"):
                violation("served without a majority", e["at"], f"a {e['kind']} at version {e['version']}")
    if by["keyed_table"]:
        cuts(by, violation)
        keyed(by, violation)
        changes(by, violation)
        counts.update("keyed writes by " + e["how"] for e in by["keyed_write"])
        counts.update(f"batches by {e['source']}" for e in by["ingest"])
        counts["keyed records replayed"] = sum(e["count"] for e in by["keyed_replays"])
        counts["keyed answers"], counts["cuts"], counts["runs of changes"] = len(by["keyed_query"]), len(by["cut"]), len(by["changes"])
        counts["seconds of the longest lull"] = round(max((e["at"] - e["t0"] for e in by["lull"]), default=0))
        counts["rows from changes"] = sum(len(e["rows"]) for e in by["changes"])


def cuts(by: Events, violation: Report) -> None:
    ordered = sorted(by["cut"], key=lambda e: int(e["version"]))
    for before, cut in zip(ordered[:1] + ordered, ordered):
        for name, table in cut["tables"].items():
            earlier, place = before["tables"][name], f"{name} at versions {before['version']} and {cut['version']}"
            if before["version"] == cut["version"] and earlier != table:
                violation("two cuts of one version differ", cut["version"], place)
            if any(columns != table["columns"] for columns in table["mapped"]):
                violation("a cut mixes schemas", cut["version"], f"{place}: {table}")
            if any(a > b for old, new in zip(earlier["bounds"], table["bounds"]) for a, b in zip(old, new)):
                violation("a bound went back", cut["version"], f"{place}: {earlier['bounds']} and {table['bounds']}")
    for e in by["schema"] + by["keyed_schema"]:
        if stale := next((cut for cut in ordered if cut["t0"] > e["at"] and cut["version"] < e["version"]), None):
            violation("a cut lacks a saved commit", stale["at"], f"{stale['via']} gave {stale['version']} after {e['version']}")


def writes_by_key(by: Events) -> dict[int, list[Write]]:
    """Each key begins without a row. Writes that were refused or aborted are left out, so no answer may show them."""
    results = {e["stamp"]: e for e in by["keyed_done"]}
    writes: dict[int, list[Write]] = collections.defaultdict(lambda: [Write(0, None, -1, -1)])
    for e in by["keyed_write"]:
        result = results.get(e["stamp"], dict(outcome="unknown"))
        for key, what in e["keys"] if result["outcome"] != "refused" else ():
            order = writes[key][-1].row[0] if what == "update" else e["stamp"]  # type: ignore[index]
            acknowledged = result["at"] if result["outcome"] == "saved" else math.inf
            writes[key].append(Write(e["stamp"], None if what == "delete" else (order, e["stamp"]), e["at"], acknowledged))
    return writes


def keyed(by: Events, violation: Report) -> None:
    """In the order of versions, each answer is given each key's earliest write that explains it. That refutes no lawful history."""
    writes, reached = writes_by_key(by), collections.Counter[int]()
    statements = {e["stamp"]: [key for key, _ in e["keys"]] for e in by["keyed_write"] if e["how"] == "statement"}
    first: dict[int, Any] = {}
    for q in sorted(by["keyed_query"], key=lambda e: (e["version"], e["t0"])):
        who = f"{q['via']} at version {q['version']} ({q['t0']:.1f} s to {q['at']:.1f} s)"
        rows = {key: (order, value) for key, order, value in q["rows"]}
        if len(rows) < len(q["rows"]):
            violation("a key twice", q["version"], who)
        if first.setdefault(q["version"], rows) != rows:
            violation("one version gave different keyed rows", q["version"], who)
        spare = [False] + [e["spare"] for e in by["keyed_schema"] if e["version"] <= q["version"]]
        if q["columns"] != ["id", "ord", "val", "pad"] + ["spare"] * spare[-1]:
            violation("not the schema of its version", q["version"], f"{who} has {q['columns']}")
        for _, value in rows.values():  # A statement that shows in one row has been applied to all.
            for key in statements.get(value, ()):
                reached[key] = max(reached[key], value)
        for key in rows.keys() | writes.keys():
            due = max(reached[key], *(w.stamp for w in writes[key] if w.acknowledged < q["t0"]))
            fitting = [w.stamp for w in writes[key] if w.row == rows.get(key) and w.sent < q["at"]]
            if lawful := [stamp for stamp in fitting if stamp >= due]:
                reached[key] = lawful[0]
                continue
            expected = next((w.row for w in writes[key] if w.stamp == due), "a refused write")
            kind = "is lost" if key not in rows else "was never written" if not fitting else "is stale" if expected else "came back"
            violation("a keyed row " + kind, (key, due), f"{who} has {rows.get(key)}; expected {expected}, of write {due}, or later")


def changes(by: Events, violation: Report) -> None:
    """A plain row is printed once, and again only for an edit. A keyed row is printed once with each of its values."""
    edits = collections.defaultdict(list)
    for e in by["correct"]:
        for row, what in e["edits"]:
            edits[e["table"], row].append((what, e["at"]))
    for t in {e["table"] for e in by["changes"]}:
        runs = [e for e in by["changes"] if e["table"] == t]
        printed = collections.defaultdict(list)
        for run in runs:
            for row in run["rows"]:
                printed[row[0]].append((run["at"], tuple(row[1:])))
        for row, times in printed.items():
            if len(times) > (len({values for _, values in times}) if t == "r.keyed" else 1 + len(edits[t, row])):
                violation("changes printed a row twice", (t, row), str(times))
        if t == "r.keyed":
            writes = writes_by_key(by)
            for key, times in printed.items():
                if not {values for _, values in times} <= {w.row for w in writes[key]} or times != sorted(times, key=lambda x: x[1]):
                    violation("changes printed a wrong keyed row", (t, key), str(times))
            for key, *values in by["keyed_query"][-1]["rows"] if runs[-1]["last"] else ():
                if tuple(values) not in [each for _, each in printed[key]]:
                    violation("changes missed a row", (t, key), f"{values} is not in {printed[key]}")
            continue
        batches = {e["batch"]: e for e in by["ingest"] if e["table"] == t}
        for row in printed:
            if row // SPAN not in batches or row % SPAN >= batches[row // SPAN]["size"] or batches[row // SPAN].get("aborted"):
                violation("changes printed a row that nobody wrote", (t, row), str(printed[row]))
        for e in by["ingested"]:
            if e["table"] == t and e["exit"] == 0 and (due := next((each for each in runs if each["t0"] > e["at"]), None)):
                for row in range(e["batch"] * SPAN, e["batch"] * SPAN + batches[e["batch"]]["size"]):
                    deleted = any(what == "delete" and sent < due["at"] for what, sent in edits[t, row])
                    if not deleted and not any(at <= due["at"] for at, _ in printed.get(row, ())):
                        violation("changes missed a row", (t, e["batch"]), f"row {row}, by the run that ended at {due['at']:.1f} s")
