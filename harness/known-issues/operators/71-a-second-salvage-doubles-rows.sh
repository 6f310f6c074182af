#!/usr/bin/env bash
# The salvage of an old backup brings a lane's rows back into the files, and marks them as deleted in the lane. The row store then goes back to an older copy.
# Its salvage undoes those marks, and the rows show twice. CONTROL=1 takes the copy after the first salvage.
. harness/known-issues/operators/lib/common.sh
start_catalog
table "id:long:key" "name: rows, kind: rows, lanes: 1, location: $W/rows" "name: files, kind: files, location: $W/files"
ingest 1 10 && fedcat backup create "$W/backup" && cp -a "$W/rows" "$W/copy" || unsure "no backup"
move rows files && fedcat folder "$T" --once && collect || unsure "no move"
fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
port=$(free_ports); CLUSTERS+=("$W/restored"); export FEDCAT_URL=http://127.0.0.1:$port
fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$port" --retention 1s --restore "$W/backup" >"$W/up.log" 2>&1 || unsure "no restore"
fedcat backup accept "$T" --yes && fedcat salvage "$T" --accept-loss && [ "$(count)" = 10 ] || unsure "no salvage"
[ -z "${CONTROL:-}" ] || { rm -r "$W/copy" && cp -a "$W/rows" "$W/copy"; }
ingest 11 11 || unsure "no write"
rm -r "$W/rows" && mv "$W/copy" "$W/rows"
fedcat salvage "$T" --accept-loss || correct "the salvage refused"
found=$(ask "SELECT count(*), count(DISTINCT id) FROM $T")
[ "$found" = 10,10 ] && correct "each row shows once"
[ "$found" = 20,10 ] && bug "the salvage exited with 0, and the table shows its 10 rows twice"
unsure "$found"
