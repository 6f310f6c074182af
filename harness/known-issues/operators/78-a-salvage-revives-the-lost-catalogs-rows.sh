#!/usr/bin/env bash
# After a restore, the row store goes back to a copy that lacks the restored catalog's first write. The salvage takes the lost catalog's last revision for
# the last one that was saved, so the rows that were written after the backup show in place of the lost ones. CONTROL=1 writes none after the backup.
. harness/known-issues/operators/lib/common.sh
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored${#CLUSTERS[@]}"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "${CLUSTERS[-1]}" --nodes 1 --base-port "$port" --retention 1s --restore "$1" >"$W/up.log" 2>&1 || unsure "no restore"
}
start_catalog
table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: rows, kind: rows, lanes: 1, location: $W/rows"
ingest 1 5 --source rows && ingest 6 10 --source log && fedcat backup create "$W/backup" || unsure "no backup"
[ -n "${CONTROL:-}" ] || ingest 101 105 --source rows || unsure "no later rows"
restore "$W/backup"
fedcat backup check && [ "$(count)" = 10 ] || unsure "the check failed"
cp -a "$W/rows" "$W/standby"
ingest 11 15 --source rows || unsure "no write"
rm -r "$W/rows" && mv "$W/standby" "$W/rows"
fedcat salvage "$T" --accept-loss || correct "the salvage refused"
found=$(ask "SELECT id FROM $T ORDER BY id")
[ "$found" = "$(seq -s' ' 1 10)" ] && correct "the lost write is given up, and each other row shows once"
[[ $found == ERROR* ]] && unsure "$found"
bug "expected the rows 1 to 10; found $found"
