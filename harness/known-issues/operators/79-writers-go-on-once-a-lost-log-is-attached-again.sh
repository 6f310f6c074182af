#!/usr/bin/env bash
# Six rows move from a log into the files after a backup that shows three of them. The catalog and the log are lost. The operator detaches the log,
# and attaches a new one under its name before the salvage. A write then ends the time for a salvage. CONTROL=1 attaches none.
. harness/known-issues/operators/lib/common.sh
start_catalog
table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: rows, kind: rows, lanes: 1, location: $W/rows" "name: files, kind: files, location: $W/files"
ingest 1 3 --source log && fedcat backup create "$W/backup" --pin 1h || unsure "no backup"
ingest 4 6 --source log && move log files && fedcat folder "$T" --once || unsure "no move"
fedcat cluster down --dir "${CLUSTERS[0]}"
rm -r "$W/log"
CLUSTERS+=("$W/restored")
eval "$(fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$(free_ports)" --restore "$W/backup" | grep '^export FEDCAT_URL=')"
fedcat backup accept "$T" --yes && fedcat table detach "$T" log --discard || unsure "not detached"
[ -n "${CONTROL:-}" ] || echo "{name: log, kind: log, lanes: 1, location: $W/fresh}" | fedcat table attach "$T" -f - || unsure "not attached"
ingest 7 7 --source rows || cat "$W/ingest.log"
# A salvage that stops at the new log says to detach it.
fedcat salvage "$T" --accept-loss || { fedcat table detach "$T" log --discard && fedcat salvage "$T" --accept-loss; } || unsure "no salvage"
found=$(ask "SELECT id FROM $T WHERE id < 7 ORDER BY id")
[ "$found" = "1 2 3 4 5 6" ] && correct "all rows are back"
[[ $found == ERROR* ]] && unsure "$found"
bug "the write did not wait; expected 1 2 3 4 5 6; found '$found'"
