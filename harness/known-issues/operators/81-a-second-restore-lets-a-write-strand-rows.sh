#!/usr/bin/env bash
# A lost log is detached from a restored table. That catalog is backed up and restored before the salvage. Writers no longer wait, and the rows stay out.
# CONTROL=1 leaves out the second restore.
. "$(dirname "$0")/lib/common.sh"
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored${#CLUSTERS[@]}"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "${CLUSTERS[-1]}" --nodes 1 --base-port "$port" --retention 1s --restore "$1" >"$W/up.log" 2>&1 || unsure "no restore"
}
start_catalog
table "id:long:key text:string" "name: log, kind: log, lanes: 1, location: $W/log" "name: rows, kind: rows, lanes: 1, location: $W/rows" "name: files, kind: files, location: $W/files"
ingest 1 1 && fedcat backup create "$W/first" && ingest 2 7 && move log files && fedcat folder "$T" --once || unsure "no rows"
restore "$W/first"; mv "$W/log" "$W/lost"
fedcat backup accept "$T" --yes && fedcat table detach "$T" log --discard || unsure "not detached"
[ -n "${CONTROL:-}" ] || { fedcat backup create "$W/second" && restore "$W/second" && fedcat backup check "$T"; } || unsure "no second restore"
ingest 8 8 --source rows && say "the write was taken"
fedcat salvage "$T" --accept-loss || unsure "no salvage"
found=$(ask "SELECT count(*) FROM $T WHERE id <= 7")
[ "$found" = 7 ] && correct "all 7 rows are back"
[[ $found =~ ^[0-9]+$ ]] && bug "the table has $found of the 7 rows that had moved to the files"
unsure "$found"
