#!/usr/bin/env bash
# An engine loads a snapshot from the front, the cache is deleted, and the engine's read fails, although the log still has every row.
# CONTROL=1 loads the table again after the deletion.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog
create a.t '{name: id, type: long, key: true}'
ingest a.t log '{"id":1}' '{"id":2}' '{"id":3}'
start_front
# A busy front may answer 503 at first.
curl -sf -o /dev/null --retry 60 --retry-delay 1 "$FRONT_URL/v1/namespaces/a/tables/t" || setup_failed "the front does not load the table"
cache=$(echo "$W"/stores/a.t/files/fedcat/*/cache)
[[ -d $cache ]] || setup_failed "the front wrote no cache"
# The reader runs the command between its load and its read. A rename takes the whole cache at once, also while the front writes to it.
found=$(RELOAD=${CONTROL:+true} through_front a.t 'sum(id)' mv "$cache" "$W/deleted")
[[ -d $W/deleted ]] || setup_failed "the reader did not load the table: $found"
[[ $found != 6 ]] || fine "the snapshot was read after the cache was deleted"
own=$(ask 'SELECT sum(id) FROM a.t')
[[ $own == 6 ]] || setup_failed "fedcat sql gave '$own'"
[[ $found == FAILED* ]] || setup_failed "the reader gave '$found'"
bug "fedcat sql still has every row, and the snapshot that was loaded before the deletion $found"
