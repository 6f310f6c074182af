#!/usr/bin/env bash
# An older backup is salvaged, then a newer one, and then the older one again. The last salvage calls the lane damaged and advises itself, and the table
# cannot be read, although a snapshot has every row. CONTROL=1 leaves out the newer backup's restore.
. harness/known-issues/operators/lib/common.sh
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored${#CLUSTERS[@]}"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "${CLUSTERS[-1]}" --nodes 1 --base-port "$port" --retention 1s --restore "$1" >"$W/up.log" 2>&1 || unsure "no restore"
}
start_catalog
table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: rows, kind: rows, lanes: 1, location: $W/rows" "name: files, kind: files, location: $W/files"
send() { ingest "$1" "$1" --source log && move log rows; }
salvage() { restore "$1"; fedcat backup accept "$T" --yes && fedcat salvage "$T" --accept-loss; }
send 1 && fedcat backup create "$W/older" && send 2 && move rows files && send 3 && fedcat backup create "$W/newer" || unsure "no backups"
fedcat folder "$T" --once && collect && salvage "$W/older" && [ "$(count)" = 3 ] || unsure "the first salvage failed"
[ -n "${CONTROL:-}" ] || salvage "$W/newer" || unsure "the second salvage failed"
salvage "$W/older"
found=$(count)
[ "$found" = 3 ] && correct "all 3 rows are back"
bug "expected 3 rows; found $found"
