#!/usr/bin/env bash
# A tenant puts a value of 200 MiB into its own row store with SQL. One load of that table ends a front of 192 MiB, which all tenants share.
# CONTROL=1 makes the value 1 MiB long.
. "$PWD/harness/known-issues/queries/lib/common.sh"
start_cluster catalog
create a.t '{name: id, type: long, key: true}, {name: text, type: string}'
create b.t '{name: id, type: long, key: true}'
ingest a.t rows '{"id":1,"text":"short"}'
if [[ -n ${CONTROL:-} ]]; then megabytes=1; else megabytes=200; fi
python3 - "$(find "$W/stores/a.t/rows" -path '*/lane-0/*.db')" $megabytes <<'PYTHON' || setup_failed "could not change the row"
import sqlite3, sys
database, changed = sqlite3.connect(sys.argv[1]), 0
for table, column in database.execute("SELECT t.name, c.name FROM sqlite_master t, pragma_table_info(t.name) c WHERE t.type = 'table'").fetchall():
    changed += database.execute(f'''UPDATE "{table}" SET "{column}" = ? WHERE "{column}" = 'short' ''', ["x" * (int(sys.argv[2]) << 20)]).rowcount
database.commit()
assert changed == 1, changed
PYTHON
FEDCAT_JAVA_OPTS="$FEDCAT_JAVA_OPTS -Xmx192m" start_front
load() { curl -s -o "$W/reply" -w '%{http_code}' --max-time 120 "$FRONT_URL/v1/namespaces/$1/tables/t"; }
for _ in $(seq 30); do [[ $(load a) == 503 ]] || break; sleep 1; done
answer=$(cut -c1-300 "$W/reply")
! grep -q OutOfMemoryError "$W/front-$FRONT_PORT.log" || bug "the front ran out of heap, and answers the other tenant with $(load b)"
until [[ $(load b) != 503 ]]; do sleep 1; done
[[ $(load b) == 200 ]] || setup_failed "the front stopped for another reason: $(tail -3 "$W/front-$FRONT_PORT.log")"
fine "the front still serves the other tenant. It answered $answer"
