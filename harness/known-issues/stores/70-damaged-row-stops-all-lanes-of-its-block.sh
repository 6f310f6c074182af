#!/usr/bin/env bash
# One row in one of a row store's four lanes is damaged. The whole hand-off fails, so the three sound lanes do not move either.
# CONTROL=1 damages nothing.
. "$(dirname "$0")/lib/common.sh"
start_catalog 10m
table "id:long:key" "name: rows, kind: rows, lanes: 4, location: $W/rows" "name: files, kind: files, location: $W/files"
ids 1 200 | fedcat ingest "$T" --source rows >"$W/ingest.log" 2>&1 || unsure "the ingest failed: $(tail -1 "$W/ingest.log")"
end=$(bound rows end)
jq -e 'length == 4 and min > 0' <<<"$end" >/dev/null || unsure "expected rows in all four lanes; found $end"
[ -n "${CONTROL:-}" ] || python3 - "$W"/rows/*/lane-2/*.db <<'PY' || unsure "could not damage a row"
import sqlite3, sys
lane = sqlite3.connect(sys.argv[1])
changed = lane.execute("UPDATE versions SET fedcat_checksum = fedcat_checksum + 1 WHERE fedcat_position = (SELECT max(fedcat_position) FROM versions)")
lane.commit()
sys.exit(changed.rowcount != 1)
PY
# A pool hands off at least 16 lanes together.
move rows files --lanes-per-hand-off 16 | tee "$W/mover.log"
start=$(bound rows start)
[ "$(jq -c 'del(.[2])' <<<"$start")" = "$(jq -c 'del(.[2])' <<<"$end")" ] && correct "the sound lanes have moved: they start at $start and end at $end"
grep -q damaged "$W/mover.log" || unsure "the mover did not meet the damaged row"
bug "one row of lane 2 is damaged, and the sound lanes have not moved: the lanes start at $start and end at $end"
