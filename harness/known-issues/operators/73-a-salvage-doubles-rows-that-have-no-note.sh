#!/usr/bin/env bash
# After a backup, a log is attached under another name, and a column is remapped. The mover's note of that is deleted, as an earlier release wrote none.
# The salvage of that backup then takes the moved rows for those of another log. CONTROL=1 leaves the note.
. harness/known-issues/operators/lib/common.sh
start_catalog
send() { seq "$2" "$3" | sed 's/.*/{"id":&,"note":"sent"}/' | fedcat ingest "$T" --source "$1" >"$W/ingest.log" 2>&1; }
table "id:long note:string" "name: log, kind: log, lanes: 1, location: $W/log" "name: files, kind: files, location: $W/files"
send log 1 10 && move log files && fedcat folder "$T" --once && fedcat backup create "$W/backup" || unsure "no backup"
fedcat table detach "$T" log && echo "{name: stream, kind: log, lanes: 1, location: $W/log, start: [10]}" | fedcat table attach "$T" -f - || unsure "no other name"
send stream 11 15 && move stream files && fedcat folder "$T" --once && collect || unsure "the backup's snapshot was not freed"
send stream 16 20 && fedcat schema remap-column "$T" note stream fedcat:ingest || unsure "no remap"
move stream files && fedcat folder "$T" --once || unsure "no later rows"
fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
[ -n "${CONTROL:-}" ] || rm "$W"/log/holds/mapping-* || unsure "no note"
port=$(free_ports); CLUSTERS+=("$W/restored"); export FEDCAT_URL=http://127.0.0.1:$port
fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$port" --retention 1s --restore "$W/backup" >"$W/up.log" 2>&1 || unsure "no restore"
fedcat backup accept "$T" --yes || unsure "not accepted"
fedcat salvage "$T" --accept-loss || unsure "the salvage refused"
publish
found=$(count)
[ "$found" = 20 ] && correct "each of the 20 rows shows once"
[ "$found" = 25 ] || unsure "the count is: $found"
bug "the table shows $found rows of 20"
