#!/usr/bin/env bash
# A log is attached with a start, and attached again after a gap before any collector has run. The collector takes the records below the first start
# for ones that a mover left out, and keeps the log until a discard. CONTROL=1 leaves no gap.
. harness/known-issues/stores/lib/common.sh
start_catalog
log() { echo "name: $1, kind: log, lanes: 1, location: $W/log, start: [$2]"; }
send() { ids "$2" "$3" | fedcat ingest "$T" --source "$1" >"$W/ingest.log" 2>&1; }
T=t.owner; table "id:long:key" "$(log log 0)"
send log 1 10 || unsure "no earlier records"
T=t.events; table "id:long:key" "$(log first 10)" "name: files, kind: files, location: $W/files"
send first 11 20 && move first files && fedcat table detach "$T" first || unsure "not detached"
T=t.owner send log 21 25 || unsure "no records for the gap"
start=25; [ -z "${CONTROL:-}" ] || start=20
echo "{$(log second $start)}" | fedcat table attach "$T" -f - || unsure "not attached again"
collect
kept=$(fedcat backup discard "$T" 2>&1)
echo "$kept"
grep -q "the log is not trimmed" <<<"$kept" && bug "the log is kept, although the files have every record that the table took"
grep -q "Nothing is kept" <<<"$kept" || unsure "the discard said: $kept"
correct "the log is not kept"
