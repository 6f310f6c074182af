#!/usr/bin/env bash
# A row is deleted and another corrected between two backups. The older backup is restored, and runs until a collection. The salvage of the newer one
# then takes the lane as that restore left it: the deleted row and the old value are back, and it gives up 0 positions. CONTROL=1 does not restore the older one.
. "$(dirname "$0")/lib/common.sh"
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored$port"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "$W/restored$port" --nodes 1 --base-port "$port" --retention 1s --restore "$W/$1" >"$W/up.log" 2>&1 || unsure "no restore"
}
facts() { ask "SELECT count(*), sum(amount) FROM $T WHERE id <= 10"; }
start_catalog
table "id:long:key amount:long" "name: rows, kind: rows, lanes: 1, location: $W/rows" "name: files, kind: files, location: $W/files"
seq 10 | sed 's/.*/{"id":&,"amount":100}/' | fedcat ingest "$T" && fedcat backup create "$W/older" || unsure "no backup"
fedcat correct "$T" --key id=3 --delete && fedcat correct "$T" --key id=4 --set amount=1 && fedcat backup create "$W/newer" || unsure "no second backup"
if [ -z "${CONTROL:-}" ]; then restore older; fedcat backup check || unsure "the older backup does not pass"; fi
ingest 11 11 && collect || unsure "no write"
restore newer
fedcat backup check || { fedcat backup accept "$T" --yes && fedcat salvage "$T" --accept-loss; } || unsure "no salvage"
found=$(facts)
[ "$found" = 9,801 ] && correct "the backup's corrections hold"
[ "$found" = 10,1000 ] && bug "the backup had 9 rows with a sum of 801, and the table shows $found: a deletion and a correction from before the backup are undone"
[[ $found == ERROR* ]] && unsure "$found"
correct "the rows were given up: $found"
