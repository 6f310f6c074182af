#!/usr/bin/env bash
# The catalog has no count of the markers of a topic whose records a salvage has brought back, or an earlier release has moved. Here a faulty mover
# loses 40 rows after such a salvage. Once their records are trimmed, verify takes them for markers. CONTROL=1 has no restore and no salvage.
. "$(dirname "$0")/lib/common.sh"
restore() {
  fedcat cluster down --dir "${CLUSTERS[-1]}" >/dev/null
  local port; port=$(free_ports); CLUSTERS+=("$W/restored"); export FEDCAT_URL=http://127.0.0.1:$port
  fedcat cluster up --dir "$W/restored" --nodes 1 --base-port "$port" --retention 1s --restore "$W/backup" >"$W/up.log" 2>&1 || unsure "no restore"
}
start_kafka; start_catalog
kafka create events 2 1; ids 101 110 | sed $'s,^,1\t,' | kafka produce events
table "id:long:key" "name: log, kind: log, lanes: 2, location: '$KAFKA/events?trim=true'" "name: files, kind: files, location: $W/files"; publish
[ "$(bound log end)" = "[0,10]" ] || unsure "expected 10 records in the second lane"
fedcat backup create "$W/backup" && move log files && fedcat folder "$T" --once && collect || unsure "no move"
if [ -z "${CONTROL:-}" ]; then
  restore
  fedcat backup accept "$T" --yes && fedcat salvage "$T" --accept-loss && fedcat backup discard "$T" --yes || unsure "no salvage"
fi
ids 1 100 | kafka produce events; publish
[ "$(program LyingMover "$FEDCAT_URL" "$T" 60 100 2>"$W/mover.log")" = saved ] || unsure "the mover failed: $(tail -3 "$W/mover.log" | short)"
collect && fedcat backup discard "$T" --yes && collect || unsure "no collection"
found=$(count)
[ "$found" = 70 ] || unsure "the count is: $found"
fedcat verify "$T" >"$W/verify.log" 2>&1 && bug "verify passes a table that has 70 of its 110 rows"
grep -q "held a record" "$W/verify.log" && correct "verify reports the lost rows"
unsure "$(tail -3 "$W/verify.log" | short)"
