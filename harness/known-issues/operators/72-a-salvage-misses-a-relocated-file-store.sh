#!/usr/bin/env bash
# A file store is copied and relocated after a backup, and its old place stays. The salvage of that backup looks only there, and gives up rows that the new
# place has. CONTROL=1 tells the restored table of the new place first.
. harness/known-issues/operators/lib/common.sh
start_catalog
table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: files, kind: files, location: $W/old"
ingest 1 10 && move log files && fedcat folder "$T" --once && ingest 11 20 && fedcat backup create "$W/backup" || unsure "no backup"
cp -a "$W/old" "$W/new" && fedcat table relocate "$T" files "$W/new" || unsure "no relocation"
ingest 21 30 && move log files && fedcat folder "$T" --once && collect || unsure "no later rows"
fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
port=$(free_ports); CLUSTERS+=("$W/restored"); export FEDCAT_URL=http://127.0.0.1:$port
fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$port" --retention 1s --restore "$W/backup" >"$W/up.log" 2>&1 || unsure "no restore"
fedcat backup accept "$T" --yes || unsure "not accepted"
[ -z "${CONTROL:-}" ] || fedcat table relocate "$T" files "$W/new" --no-check
fedcat salvage "$T" --accept-loss || correct "the salvage refused"
publish
found=$(count)
[ "$found" = 30 ] && correct "all 30 rows are back"
bug "the salvage kept $found of 30 rows, and said nothing of the store's new place"
