#!/usr/bin/env bash
# A broker's reply of 40 MB is within the limit, and Kafka's client decodes it into twenty million objects. That ends the pool.
# CONTROL=1 sends the same reply without them.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog
port=$(free_port)
python3 "$LIB/bloated_broker.py" "$port" "$([[ -n ${CONTROL:-} ]] && echo 0 || echo 2000)" 2>"$W/broker.log" &
PIDS+=($!)
wait_for_port "$port"
cat >"$W/table.yaml" <<YAML
table: a.t
columns: [{name: id, type: long, key: true}]
sources: [{name: log, kind: log, lanes: 1, location: "kafka://127.0.0.1:$port/t"}]
YAML
must table create -f "$W/table.yaml" --no-check
FEDCAT_JAVA_OPTS="$FEDCAT_JAVA_OPTS -Xmx256m" "$FEDCAT" workers >"$W/pool.log" 2>&1 &
pool=$!
PIDS+=($pool)
for _ in $(seq 60); do
  sleep 1
  ! grep -q OutOfMemoryError "$W/pool.log" || bug "the pool ran out of heap: $(grep -m1 OutOfMemoryError "$W/pool.log" | cut -c1-120)"
  ours "$pool" || setup_failed "the pool ended for another reason: $(tail -3 "$W/pool.log")"
done
fine "the pool outlived the broker's replies"
