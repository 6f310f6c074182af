#!/usr/bin/env bash
# The restore of an older backup moves the row store's rows on, and a newer backup is then restored. Its salvage names the snapshot that has those rows, but
# gives them up, though none was corrected. CONTROL=1 leaves out the one write that lies between the two backups.
. harness/known-issues/operators/lib/common.sh
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored${#CLUSTERS[@]}"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "${CLUSTERS[-1]}" --nodes 1 --base-port "$port" --retention 1s --restore "$1" >"$W/up.log" 2>&1 || unsure "no restore"
}
start_catalog
table "id:long:key" "name: rows, kind: rows, lanes: 1, location: $W/rows" "name: files, kind: files, location: $W/files"
ingest 1 10 && fedcat backup create "$W/older" || unsure "no backup"
[ -n "${CONTROL:-}" ] || ingest 100 100 || unsure "no write"
fedcat backup create "$W/newer" || unsure "no second backup"
restore "$W/older"
fedcat backup check "$T" && ingest 11 11 && move rows files && fedcat folder "$T" --once && collect && [ "$(count)" = 11 ] || unsure "the copy did not move the rows"
restore "$W/newer"
fedcat backup check "$T" || { fedcat backup accept "$T" --yes; fedcat salvage "$T" --accept-loss; }
found=$(ask "SELECT count(*) FROM $T WHERE id <= 10")
[ "$found" = 10 ] && correct "all 10 rows are back"
[[ $found =~ ^[0-9]+$ ]] && bug "the salvage kept $found of the backup's 10 rows, none of which was ever corrected"
unsure "$found"
