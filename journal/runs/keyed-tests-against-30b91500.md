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
