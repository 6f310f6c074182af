#!/usr/bin/env bash
# A tenant pads eight manifests, each to just below what one file may take. One load of that table ends the front of all tenants.
# CONTROL=1 puts all the padding into one manifest, which the front refuses.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog
create a.t '{name: id, type: long, key: true}'
create b.t '{name: id, type: long, key: true}'
for id in 1 2 3 4 5 6 7 8; do
  ingest a.t log "{\"id\":$id}"
  must mover a.t --from log --to files --leave 0s --once
done
mapfile -t manifests < <(find "$W/stores/a.t/files" -name '*.avro')
[[ ${#manifests[@]} == 8 ]] || setup_failed "expected eight manifests; found ${#manifests[@]}"
if [[ -n ${CONTROL:-} ]]; then padding=(10000 "${manifests[0]}"); else padding=(1250 "${manifests[@]}"); fi
run_java PadManifests.java "${padding[@]}" >"$W/pad.log" 2>&1 || setup_failed "could not pad the manifests: $(tail -3 "$W/pad.log")"
FEDCAT_JAVA_OPTS="$FEDCAT_JAVA_OPTS -Xmx128m" start_front
load() { curl -s -o "$W/reply" -w '%{http_code}' --max-time 120 "$FRONT_URL/v1/namespaces/$1/tables/t"; }
until [[ $(load b) != 503 ]]; do sleep 1; done
[[ $(load b) == 200 ]] || setup_failed "the front does not load the other table: $(cat "$W/reply")"
until [[ $(load a) != 503 ]]; do sleep 1; done
answer=$(cut -c1-300 "$W/reply")
! grep -q OutOfMemoryError "$W/front-$FRONT_PORT.log" || bug "the front ran out of heap, and answers the other tenant with $(load b)"
[[ $(load b) == 200 ]] || setup_failed "the front stopped for another reason: $(tail -3 "$W/front-$FRONT_PORT.log")"
fine "the front still serves the other tenant. It answered $answer"
