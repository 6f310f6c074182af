#!/usr/bin/env bash
# Stock Spark reads a table through the front, and fails on a column whose name Iceberg reserves. A rename is the control.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog
create a.t '{name: id, type: long, key: true}, {name: _file, type: long}'
ingest a.t log '{"id":1,"_file":77}'
start_front
start_stock_spark
reserved=$(spark 'SELECT * FROM fedcat.a.t')
must schema rename-column a.t _file file
renamed=$(spark 'SELECT * FROM fedcat.a.t')
[[ $renamed == 1,77 ]] || setup_failed "after the rename, Spark gave '$renamed'"
[[ $reserved != 1,77 ]] || fine "Spark read the column _file"
[[ $reserved == *'names reserved for Iceberg'* ]] || setup_failed "Spark gave '$reserved'"
bug "Spark reads the column only after a rename. Before it: $reserved"
