#!/usr/bin/env bash
# A failover loses two rows. They are given up and ingested again, as the runbook says. After a failback to the former primary, the second salvage revives
# them, and they show twice. CONTROL=1 makes the former primary a copy of the standby first.
. harness/known-issues/operators/lib/common.sh
start_catalog
table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: rows, kind: rows, lanes: 1, location: $W/rows"
ingest 1 1 --source rows && cp -a "$W/rows" "$W/standby" && ingest 2 3 --source rows || unsure "no rows"
mv "$W/rows" "$W/primary"; mv "$W/standby" "$W/rows"
fedcat salvage "$T" --accept-loss && ingest 2 3 --source log && [ "$(count)" = 3 ] || unsure "no salvage"
[ -z "${CONTROL:-}" ] || { rm -r "$W/primary"; cp -a "$W/rows" "$W/primary"; }
rm -r "$W/rows"; mv "$W/primary" "$W/rows"
fedcat salvage "$T" --accept-loss || correct "the salvage refused"
found=$(ask "SELECT id FROM $T ORDER BY id")
[ "$found" = "1 2 3" ] && correct "each row shows once"
[[ $found == ERROR* ]] && unsure "$found"
bug "expected 1 2 3; found $found"
