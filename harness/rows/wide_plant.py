"""The errors that plant.py also plants in a history of --wide. Each returns a part of the report that it must bring."""

import copy
from typing import Any

import wide_check
from values import SPAN


def last_answer(h: Any) -> tuple[dict[str, Any], dict[int, list[wide_check.Write]]]:
    """The last keyed answer, at a version of its own, so that no comparison with another answer gives the error away."""
    q = h.of("keyed_query")[-1]
    q.update(rows=[list(row) for row in q["rows"]], version=q["version"] + 1)
    return q, wide_check.writes_by_key({kind: h.of(kind) for kind in ("keyed_write", "keyed_done")})


def lost_key(h: Any) -> str:
    q, writes = last_answer(h)
    q["rows"].remove(next(row for row in q["rows"] if writes[row[0]][-1].row == tuple(row[1:])))
    return "a keyed row is lost"


def doubled_key(h: Any) -> str:
    q, _ = last_answer(h)
    q["rows"].append(q["rows"][0])
    return "a key twice"


def revived_key(h: Any) -> str:
    q, writes = last_answer(h)
    gone = (key for key, each in writes.items() if not each[-1].row and each[-1].acknowledged < q["t0"])
    q["rows"].append(next([key, *w.row] for key in gone for w in reversed(writes[key]) if w.row))
    return "a keyed row came back"


def replay_that_wins(h: Any) -> str:
    q, writes = last_answer(h)
    row, old = next((row, w.row) for row in q["rows"] for w in writes[row[0]] if w.row and w.stamp < row[2] and acked(q, writes, row))
    row[1:] = old
    return "a keyed row is stale"


def acked(q: dict[str, Any], writes: dict[int, list[wide_check.Write]], row: list[int]) -> bool:
    return any(w.stamp == row[2] and w.acknowledged < q["t0"] for w in writes[row[0]])


def aborted_record(h: Any) -> str:
    q, _ = last_answer(h)
    next(e for e in h.of("keyed_done") if e["stamp"] in [row[2] for row in q["rows"]])["outcome"] = "refused"
    for e in h.of("keyed_write"):  # An UPDATE's order is taken from the write before it, which may now be gone.
        e["keys"] = [[key, what.replace("update", "put")] for key, what in e["keys"]]
    return "a keyed row was never written"


def revived_row(h: Any) -> str:
    q, n, rows = h.old_rows()
    h.events.append(dict(kind="correct", table=q["table"], stamp=-1, edits=[[int(rows[0][0]), "delete"]], via="command", at=q["t0"] - 1))
    h.events.append(dict(kind="corrected", stamp=-1, outcome="saved", missed=[], at=q["t0"] - 0.001))
    return "an acknowledged write is missing"


def doubled_load(h: Any) -> str:
    q = h.whole()[-1]
    n = next(e["batch"] for e in h.of("ingest", table=q["table"], source="load") if str(e["batch"]) in q["blocks"])
    h.put(q, n, h.rows(q, n) * 2)
    return "a row twice"


def unedited_change(h: Any) -> tuple[dict[str, Any], list[int]]:
    edited = {row for e in h.of("correct", table="r.keep") for row, _ in e["edits"]}
    saved = {e["batch"] for e in h.of("ingested", table="r.keep", exit=0)}
    return next((e, row) for e in h.of("changes", table="r.keep") for row in e["rows"] if row[0] not in edited and row[0] // SPAN in saved)


def missed_change(h: Any) -> str:
    run, row = unedited_change(h)
    run["rows"] = [each for each in run["rows"] if each != row]
    return "changes missed a row"


def repeated_change(h: Any) -> str:
    last = h.of("changes", table="r.keep")[-1]
    last["rows"] = last["rows"] + [unedited_change(h)[1]]
    return "changes printed a row twice"


def another_cut(h: Any, later: int) -> dict[str, Any]:
    cut: dict[str, Any] = copy.deepcopy(max(h.of("cut"), key=lambda e: int(e["version"])))
    cut["version"] += later
    h.events.append(cut)
    return cut


def unequal_cuts(h: Any) -> str:
    another_cut(h, 0)["tables"]["r.slow"]["digest"] = "other"
    return "two cuts of one version differ"


def mixed_cut(h: Any) -> str:
    another_cut(h, 1)["tables"]["r.slow"]["mapped"][1].pop()
    return "a cut mixes schemas"


def bound_that_goes_back(h: Any) -> str:
    another_cut(h, 1)["tables"]["r.slow"]["bounds"][0][0] -= 1
    return "a bound went back"


def stale_cut(h: Any) -> str:
    h.events.append(dict(h.of("cut")[0], t0=h.events[-1]["at"], at=h.events[-1]["at"] + 1))
    return "a cut lacks a saved commit"


def cut_without_a_majority(h: Any) -> str:
    cut = h.of("cut")[0]
    h.events.append(dict(kind="minority", t0=cut["t0"] - 0.001, at=cut["at"] + 0.001))
    return "served without a majority"


PLANTS = [lost_key, doubled_key, revived_key, replay_that_wins, aborted_record, revived_row, doubled_load, missed_change, repeated_change]
PLANTS += [unequal_cuts, mixed_cut, bound_that_goes_back, stale_cut, cut_without_a_majority]
