#!/usr/bin/env bash
# A tenant lengthens a segment of each of nine local logs to 1 TiB, which takes no room. Their publishers scan them for hours, and
# so take the share and the slots of all publishers in a pool of one core. LOGS=1 shows that the pool outlasts one such log.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog --secured
export FEDCAT_URL=${FEDCAT_URL/http:/https:} FEDCAT_CA_FILE=$W/catalog/security/ca.pem FEDCAT_LOCATIONS="$W/stores/{namespace}/{table}"
export FEDCAT_CREDENTIAL_FILE=$W/catalog/security/operator.secret
for table in good/orders $(seq -f evil/t%g "${LOGS:-9}"); do
  must table create -f - <<YAML
table: ${table/\//.}
columns: [{name: id, type: long, key: true}]
sources:
  - {name: log, kind: log, lanes: 1, location: "$W/stores/$table/log"}
  - {name: files, kind: files, location: "$W/stores/$table/files"}
YAML
  ingest "${table/\//.}" log '{"id":1}'
done
FEDCAT_JAVA_OPTS="$FEDCAT_JAVA_OPTS -XX:ActiveProcessorCount=1" "$FEDCAT" workers >"$W/pool.log" 2>&1 &
PIDS+=($!)

# produce ID: appends a record to the other tenant's log, as its producer would, and waits for the pool to publish it.
produce() {
  python3 - "$W"/stores/good/orders/log/lane-0/*.segment "$1" <<'PYTHON' || setup_failed "could not append"
import os, struct, sys, time
def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF
record = b'{"id":%d}' % int(sys.argv[2])
payload = struct.pack(">i", len(record)) + record
header = struct.pack(">IiqiqiIi", 0xFEDCA701, 1, int(sys.argv[2]) - 1, 1, int(time.time() * 1000), len(payload), crc32c(payload), 0)
checksum = crc32c(header + struct.pack(">q", os.path.getsize(sys.argv[1])))
open(sys.argv[1], "ab").write(header + struct.pack(">I", checksum) + payload)
PYTHON
  for ((end = SECONDS + 75; SECONDS < end; )); do
    [[ $(ask 'SELECT count(*) FROM good.orders') == "$1" ]] && return
    sleep 2
  done
  return 1
}
produce 2 || setup_failed "the pool published nothing before the tenant's step"
truncate -s 1T "$W"/stores/evil/*/log/lane-0/*.segment || setup_failed "no sparse files"
sleep 15
produce 3 && fine "the other tenant's record was published"
"$FEDCAT" table health
bug "another tenant's record has not been published in 75 s"
