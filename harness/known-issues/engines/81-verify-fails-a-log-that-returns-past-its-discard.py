#!/usr/bin/env python3
"""A log is detached with --discard, and returns under its name with a start after the discarded records. `verify` passed after the detach,
and no row has gone since, but it now exits with 1 for good, for a gap. Breaks P197.
Cause: `Census.passOverUnpublished` leaves a log that had a namesake to the counts, which lack the positions that its new start passed over.
In the control, the log returns at the same start under a new name.
"""

import json

from rig import CONTROL, WORK, attempt, create, fedcat, ingest, judge, move, sql, start_catalog

T = "t.calls"
name = "back" if CONTROL else "log"
start_catalog()
create(T, {"id": "long"})
ingest(T, [{"id": 1}, {"id": 2}])
move(T)
ingest(T, [{"id": 3}, {"id": 4}, {"id": 5}])
fedcat("table", "detach", T, "log", "--discard")
fedcat("verify", T)
(WORK / "log.yaml").write_text(json.dumps({"name": name, "kind": "log", "lanes": 1, "location": f"{WORK}/stores/{T}/log", "start": [5]}))
fedcat("table", "attach", T, "-f", WORK / "log.yaml")
ingest(T, [{"id": 6}], name)
assert sql(f"SELECT id FROM {T} ORDER BY id") == [["1"], ["2"], ["6"]]
judge("whether verify passes", True, attempt(lambda: bool(fedcat("verify", T))))
