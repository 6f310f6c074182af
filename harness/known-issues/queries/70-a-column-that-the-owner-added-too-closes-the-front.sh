#!/usr/bin/env bash
# The owner of an attached table adds a column, and so does fedcat's table, which then moves to the owner's new snapshot. The column has the
# id 3 there and 1000000003 in the table's own files, so the front refuses the table. CONTROL=1 adds the column before the first attachment.
. "$(dirname "$0")/lib/common.sh"
start_cluster catalog
create a.t '{name: id, type: long, key: true}, {name: port, type: string}'
start_front
maven_jars spark org.apache.spark:spark-sql_2.13:4.1.1 org.apache.iceberg:iceberg-spark-runtime-4.1_2.13:1.12.0
launch_spark -Dspark.sql.catalog.owner=org.apache.iceberg.spark.SparkCatalog -Dspark.sql.catalog.owner.type=hadoop -Dspark.sql.catalog.owner.warehouse="$W/warehouse"
owner() { local said; said=$(spark "$1"); [[ $said != error* ]] || setup_failed "Spark: $said"; }
owner "CREATE TABLE owner.o.calls USING iceberg AS SELECT 1L id, 'Busan' port"
[[ -z ${CONTROL:-} ]] || must schema add-column a.t status string
must table attach-iceberg a.t "$W/warehouse/o/calls" ${CONTROL:+--absent status}
[[ -n ${CONTROL:-} ]] || must schema add-column a.t status string
owner "ALTER TABLE owner.o.calls ADD COLUMN status string"
owner "INSERT INTO owner.o.calls VALUES (2, 'Tema', 'late')"
must table attach-iceberg a.t "$W/warehouse/o/calls" --replace --map status=status --accept-other-rows
refusal=$(curl -s --retry 60 --retry-delay 1 "$FRONT_URL/v1/namespaces/a/tables/t" | jq -r '.error.message // empty')
[[ -z $refusal ]] || bug "the front says: $refusal"
fine "the front loads the table"
