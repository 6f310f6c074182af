#!/usr/bin/env bash
# One log record of which no column can be read keeps the front from loading the table at all, so an engine cannot even describe it,
# as fedcat sql still does. With CONTROL=1 its id can be read.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog
create a.t '{name: id, type: long, key: true}, {name: weight, type: double}'
# A second table on the same log stands in for a careless producer.
if [[ -n ${CONTROL:-} ]]; then type=long id=2; else type=string id='"two"'; fi
printf 'table: a.producer\ncolumns: [{name: id, type: %s, key: true}, {name: weight, type: string}]\nsources: [{name: log, kind: log, lanes: 1, location: "%s"}]\n' \
  "$type" "$W/stores/a.t/log" >"$W/table.yaml"
must table create -f "$W/table.yaml"
ingest a.t log '{"id":1,"weight":5}'
must mover a.t --from log --to files --leave 0s --once
start_front
# Prints the status of the front's reply. A busy front may answer 503 at first.
load() {
  local status
  for _ in $(seq 60); do
    status=$(curl -s -m 60 -o "$W/reply" -w '%{http_code}' "$FRONT_URL/v1/namespaces/a/tables/t")
    [[ $status == 503 || $status == 000 ]] || break
    sleep 1
  done
  echo "$status"
}
status=$(load)
[[ $status == 200 ]] || setup_failed "before the bad record, the front answered $status"
ingest a.producer log "{\"id\":$id,\"weight\":\"n/a\"}"
must publisher a.t --once
own=$(ask 'SELECT count(*) FROM (DESCRIBE a.t)')
[[ $own == 2 ]] || setup_failed "fedcat sql gave '$own'"
status=$(load)
[[ $status == 200 ]] || bug "fedcat sql describes the table, and the front answers $status: $(jq -r .error.message "$W/reply" | cut -c1-200)"
fine "the front loads the table"
