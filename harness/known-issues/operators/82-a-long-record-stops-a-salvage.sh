#!/usr/bin/env bash
# Another producer has put a record of 25 MiB into the log, where it stays. A salvage that has to bring back a row of the row store fails on it. CONTROL=1 makes it 1 MiB long.
. "$(dirname "$0")/lib/common.sh"
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored${#CLUSTERS[@]}"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "${CLUSTERS[-1]}" --nodes 1 --base-port "$port" --retention 1s --restore "$1" >"$W/up.log" 2>&1 || unsure "no restore"
}
start_catalog
table "id:long:key text:string" "name: log, kind: log, lanes: 1, location: $W/log" "name: rows, kind: rows, lanes: 1, location: $W/rows" "name: files, kind: files, location: $W/files"
ingest 9 9 --source rows && fedcat backup create "$W/backup" && move rows files && fedcat folder "$T" --once && collect || unsure "no rows"
ingest 1 1 --source log && move log files && fedcat folder "$T" --once || unsure "no record"
if [ -n "${CONTROL:-}" ]; then megabytes=1; else megabytes=25; fi
java -Xmx1g "$(dirname "$0")/../queries/lib/AppendLongRecord.java" "$W"/log/lane-0/*.segment $megabytes || unsure "could not append"
restore "$W/backup"
fedcat backup accept "$T" --yes || unsure "not accepted"
fedcat salvage "$T" --accept-loss >"$W/salvage.log" 2>&1 || bug "the salvage failed: $(tail -1 "$W/salvage.log")"
publish; found=$(ask "SELECT id FROM $T ORDER BY id")
[ "$found" = "1 2 9" ] && correct "the row is back"
unsure "$found"
