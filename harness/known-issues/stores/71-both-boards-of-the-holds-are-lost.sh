#!/usr/bin/env bash
# Tables of two catalogs read one topic, and both its holds and its roster are deleted. A table that is created afterwards makes them again.
# Its catalog cannot know the other's table, so its collector trims what that one still shows. CONTROL=1 lets the older table's publisher run first.
. "$(dirname "$0")/lib/common.sh"
start_kafka; start_catalog 10m; other=$FEDCAT_URL
kafka create events 1 1; ids 1 100 | kafka produce events
T=t.slow; table "id:long:key" "name: log, kind: log, lanes: 1, location: '$KAFKA/events'"; publish
[ "$(bound log end)" = "[100]" ] || unsure "expected t.slow to have published 100 rows"
kafka delete fedcat-holds.events && kafka delete fedcat-roster.events || unsure "the log lacks its holds or its roster"
start_catalog
T=t.fast; table "id:long:key" "name: log, kind: log, lanes: 1, location: '$KAFKA/events?trim=true'" "name: files, kind: files, location: $W/files"
publish; move log files
[ -z "${CONTROL:-}" ] || FEDCAT_URL=$other T=t.slow publish
collect
FEDCAT_URL=$other T=t.slow; found=$(ask "SELECT count(id) FROM $T")
[ "$found" = 100 ] && correct "t.slow still has its 100 rows"
[ "$(kafka offsets events)" = "100 100" ] || unsure "the topic was not trimmed, and t.slow gives: $found"
bug "another catalog's collector trimmed the log, and rows of t.slow are in no store: $found"
