#!/usr/bin/env bash
# Somebody's own mover hands off 100 rows, and its file has 60 of them. The catalog cannot see that, so queries lack the other 40.
# The collector keeps their records until a discard. CONTROL=1 copies all.
. "$(dirname "$0")/lib/common.sh"
start_kafka; start_catalog
kafka create events 1 1; ids 1 100 | kafka produce events
table "id:long:key" "name: log, kind: log, lanes: 1, location: '$KAFKA/events?trim=true'" "name: files, kind: files, location: $W/files"; publish
[ "$(bound log end)" = "[100]" ] || unsure "expected 100 published rows"
[ -n "${CONTROL:-}" ] && copied=100 || copied=60
ending=$(program LyingMover "$FEDCAT_URL" "$T" $copied 100 2>"$W/mover.log") || unsure "the mover failed: $(tail -3 "$W/mover.log" | short)"
[ "$ending" = saved ] || correct "the hand-off is $ending"
collect
found=$(count)
[ "$found" = 100 ] && correct "the table still has its 100 rows"
[ "$found" = $copied ] || unsure "the count is: $found"
[ "$(kafka offsets events)" = "$copied 100" ] || unsure "expected the topic to keep the records that were not copied; found the offsets [$(kafka offsets events)]"
bug "queries find $found of the table's 100 rows. The topic keeps the others"
