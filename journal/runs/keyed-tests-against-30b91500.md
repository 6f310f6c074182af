# The tests of keyed tables, against 30b91500

Date: 2027-01-09. Area: testing. Status: past.

Do the enumeration and the tests on the real Debezium fail on the release whose bugs they are for? The test classes and the guide of 59b5f621 were copied into 30b91500, whose product was not changed.
So the connector had the present guide's settings.

| Test | On 30b91500 |
|---|---|
| `KeyHistoriesIT` | All four tests fail. The enumeration fails at a record without an order, which replaces an ordered row. A fifth test, of `--forget-deletes`, does not compile there and was left out. |
| `DebeziumLongIT` | The snapshot is equal. After the first changes, over 20 keys differ from PostgreSQL's for the whole patience of four minutes. |
| `DebeziumInAvroLongIT` | The same. |

Neither Debezium test gets as far as its kills there.

## The whole workload in Avro

A second run compiled `DebeziumInAvroLongIT` against the jars of 30b91500, and it failed at the same step. A copy that counts the differences for a minute and then goes on gave these:

| After | Rows in PostgreSQL | Missing | Extra | With other values |
|---|---|---|---|---|
| the snapshot | 62 | 0 | 0 | 0 |
| the first changes | 57 | 20 | 0 | 2 |
| a kill and `ALTER COLUMN` | 50 | 10 | 0 | 2 |
| `TRUNCATE`, kills and added partitions | 23 | 2 | 19 | 3 |
| a second snapshot | 23 | 1 | 19 | 3 |
| the last changes | 30 | 9 | 16 | 3 |
