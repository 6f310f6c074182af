#!/usr/bin/env bash
# After a backup, a column is dropped and one of the same name is added, which gets the same key in the log. Another producer than an ingest
# sends a value for it, with no stamp, and the restored table shows that in the old column. CONTROL=1 gives the new column a unique field.
. "$(dirname "$0")/lib/common.sh"
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$port" --retention 1s --restore "$W/backup" >"$W/up.log" 2>&1 || unsure "no restore"
}
start_kafka; start_catalog
kafka create events 1 1
table "id:long:key size:long" "name: log, kind: log, lanes: 1, location: '$KAFKA/events'"; publish
fedcat backup create "$W/backup" && fedcat schema drop-column "$T" size && fedcat schema add-column "$T" size long ${CONTROL:+--unique-field} || unsure "no change"
key=$(curl -s "$FEDCAT_URL/v1/cut?table=$T" | jq -r '.tables[0].sources[0].mapping[-1].name')
[ "${key#size}" != "$key" ] || unsure "the new column's key is $key"
echo "{\"id\":1,\"$key\":7}" | kafka produce events
restore; fedcat backup check && publish || unsure "no check"
found=$(ask "SELECT id, size FROM $T")
[ "$found" = 1, ] && correct "the later column's value does not show"
[ "$found" = 1,7 ] && bug "the old column shows the value that was sent for its successor"
unsure "$found"
