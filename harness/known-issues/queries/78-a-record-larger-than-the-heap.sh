#!/usr/bin/env bash
# Another producer than an ingest puts a record of 200 MiB into a local log. One load of that table ends a front of 192 MiB, which all tenants share.
# CONTROL=1 makes the record 1 MiB long.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog
create a.t '{name: id, type: long, key: true}, {name: text, type: string}'
create b.t '{name: id, type: long, key: true}'
ingest a.t log '{"id":1}'
if [[ -n ${CONTROL:-} ]]; then megabytes=1; else megabytes=200; fi
java -Xmx1g "$(dirname "$0")/lib/AppendLongRecord.java" "$W"/stores/a.t/log/lane-0/*.segment $megabytes || setup_failed "could not append"
must publisher a.t --once
FEDCAT_JAVA_OPTS="$FEDCAT_JAVA_OPTS -Xmx192m" start_front
load() { curl -s -o "$W/reply" -w '%{http_code}' --max-time 120 "$FRONT_URL/v1/namespaces/$1/tables/t"; }
until [[ $(load a) != 503 ]]; do sleep 1; done
answer=$(cut -c1-300 "$W/reply")
! grep -q OutOfMemoryError "$W/front-$FRONT_PORT.log" || bug "the front ran out of heap, and answers the other tenant with $(load b)"
until [[ $(load b) != 503 ]]; do sleep 1; done
[[ $(load b) == 200 ]] || setup_failed "the front stopped for another reason: $(tail -3 "$W/front-$FRONT_PORT.log")"
fine "the front still serves the other tenant. It answered $answer"
