#!/usr/bin/env bash
# A local log loses its holds, and only one table's publisher runs. The log then loses its roster, the last witness of another catalog's table,
# whose rows are trimmed. CONTROL=1 lets that table's publisher run between the two losses too.
. "$(dirname "$0")/lib/common.sh"
start_catalog 10m; other=$FEDCAT_URL
T=t.slow; table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log"
ingest 1 100 || unsure "no rows"
start_catalog
T=t.fast; table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: files, kind: files, location: $W/files"
publish; move log files
rm -r "$W/log/holds"
publish
[ -z "${CONTROL:-}" ] || FEDCAT_URL=$other T=t.slow publish
rm -r "$W/log/roster"
collect
FEDCAT_URL=$other T=t.slow; found=$(ask "SELECT count(id) FROM $T")
[ "$found" = 100 ] && correct "t.slow still has its rows"
[[ $found == *trimmed* ]] && bug "another catalog's collector trimmed a local log, and the rows of t.slow are in no store: $found"
unsure "$found"
