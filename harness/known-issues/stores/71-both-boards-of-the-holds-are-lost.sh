#!/usr/bin/env bash
# Tables of two catalogs read one log, and both its holds and its roster are deleted. A table that is created afterwards makes them again.
# Its catalog cannot know the other's table, so its collector trims what that one still shows. CONTROL=1 leaves the roster.
. "$(dirname "$0")/lib/common.sh"
start_catalog 10m; other=$FEDCAT_URL
T=t.slow; table "id:long:key note:string" "name: log, kind: log, lanes: 1, location: $W/log"
# Only a sealed segment is trimmed, and one is sealed at about 8 MiB.
python3 -c 'for id in range(1200): print("{\"id\":%d,\"note\":\"%s\"}" % (id, "x" * 10000))' >"$W/rows.jsonl"
fedcat ingest "$T" "$W/rows.jsonl" >"$W/ingest.log" 2>&1 && echo '{"id":1200}' | fedcat ingest "$T" >"$W/ingest.log" 2>&1 ||
  unsure "the ingest failed: $(tail -1 "$W/ingest.log")"
[ "$(bound log end)" = "[1201]" ] || unsure "expected t.slow to have published 1,201 rows"
segments=("$W"/log/lane-0/*.segment)
[ "${#segments[@]}" -ge 2 ] || unsure "expected a sealed segment"
rm -r "$W/log/holds" || unsure "the log has no holds"
[ -n "${CONTROL:-}" ] || rm -r "$W/log/roster" || unsure "the log has no roster"
start_catalog
T=t.fast; table "id:long:key" "name: log, kind: log, lanes: 1, location: $W/log" "name: files, kind: files, location: $W/files"
publish; move log files; collect
FEDCAT_URL=$other T=t.slow; found=$(ask "SELECT count(id) FROM $T")
[ "$found" = 1201 ] && correct "t.slow still has its 1,201 rows"
[ ! -e "${segments[0]}" ] || unsure "the log keeps its first segment, and t.slow gives: $found"
bug "another catalog's collector trimmed the log, and rows of t.slow are in no store: $found"
