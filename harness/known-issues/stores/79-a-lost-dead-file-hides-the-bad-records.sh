#!/usr/bin/env bash
# A table loses a dead file. Its bad records are still in the file store, but no command lists them. CONTROL=1 loses nothing.
. harness/known-issues/stores/lib/common.sh
start_catalog
log="name: log, kind: log, lanes: 1, location: $W/log"
T=t.producer; table "id:string" "$log"
echo '{"id":"seven"}' | fedcat ingest "$T" || unsure "no record"
T=t.events; table "id:long" "$log, bad_records: set_aside" "name: files, kind: files, location: $W/files"
publish || unsure "not published"
fedcat bad-records "$T" | grep -q seven || unsure "nothing was set aside"
[ -n "${CONTROL:-}" ] || find "$W/files" -name '*.dead' -delete
fedcat bad-records "$T" | grep -q seven || bug "the bad record cannot be listed"
correct "the bad record is listed"
