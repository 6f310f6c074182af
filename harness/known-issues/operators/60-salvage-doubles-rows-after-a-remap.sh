#!/usr/bin/env bash
# After a backup of a table without a key, a column is remapped and the log is attached again under another name. The rows that then move have
# other values than the restored table reads from their records, so the salvage takes them for those of another log. CONTROL=1 does not remap.
. "$(dirname "$0")/lib/common.sh"
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$port" --retention 1s --restore "$W/backup" >"$W/up.log" 2>&1 || unsure "no restore"
}
rows() { seq "$1" "$2" | sed 's/.*/{"id":&,"note":"x"}/' | fedcat ingest "$T"; }
start_catalog
table "id:long note:string" "name: log, kind: log, lanes: 1, location: $W/log" "name: files, kind: files, location: $W/files"
rows 1 10 && move log files && fedcat folder "$T" --once && rows 11 20 && fedcat backup create "$W/backup" || unsure "no backup"
fedcat table detach "$T" log --discard && echo "{name: stream, kind: log, lanes: 1, location: $W/log, start: [10]}" | fedcat table attach "$T" -f - || unsure "no attach"
# Every ingested record has this key, with a text of its own.
[ -n "${CONTROL:-}" ] || fedcat schema remap-column "$T" note stream fedcat:ingest || unsure "no remap"
move stream files && ingest 21 21 && fedcat folder "$T" --once && collect || unsure "no fold"
restore; fedcat backup check && unsure "the check passes"
fedcat backup accept "$T" --yes && fedcat salvage "$T" --accept-loss && publish || unsure "no salvage"
found=$(ask "SELECT count(*), count(DISTINCT id) FROM $T")
[ "$found" = 21,21 ] && correct "each row shows once"
[ "$found" = 31,21 ] && bug "the table shows 31 rows of 21"
unsure "$found"
