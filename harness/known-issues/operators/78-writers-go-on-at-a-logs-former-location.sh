#!/usr/bin/env bash
# A local log is relocated after a backup, and its former directory stays. Three more records move to the files. After a restore the check passes,
# and a mover writes. No salvage brings those records back then. CONTROL=1 relocates and salvages before the mover starts.
. harness/known-issues/operators/lib/common.sh
start_catalog
table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: files, kind: files, location: $W/files"
ingest 1 2 && fedcat backup create "$W/backup" --pin 1h || unsure "no backup"
cp -a "$W/log" "$W/new" && fedcat table relocate "$T" log "$W/new" && ingest 3 5 && move log files && fedcat folder "$T" --once || unsure "no move"
fedcat cluster down --dir "${CLUSTERS[0]}"
CLUSTERS+=("$W/restored")
eval "$(fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$(free_ports)" --restore "$W/backup" | grep '^export FEDCAT_URL=')"
fedcat backup check || correct "the check refused"
if [ -n "${CONTROL:-}" ] || ! move log files; then
  fedcat table relocate "$T" log "$W/new" --no-check || unsure "not relocated"
fi
fedcat salvage "$T" --accept-loss && publish || unsure "no salvage"
found=$(ask "SELECT id FROM $T ORDER BY id")
[ "$found" = "1 2 3 4 5" ] && correct "all rows are back"
[ "$found" = "1 2" ] || unsure "$found"
bug "the check passed and the mover wrote; expected 1 2 3 4 5; found $found"
