# A snapshot's rows lost their values in the order's columns

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/19.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** A table was ordered by the source's own column `version`. It was null in every row of the snapshot, in queries and in moved files.

**Cause.** `ChangeRecords` marked a snapshot's row by emptying the order's columns, wherever they were mapped.

**Fix.** Only a column that is mapped into Debezium's `source` is emptied. Any other keeps its value, and orders the row.

**Test.** `KeyedTableIT.aSnapshotKeepsTheValuesOfAnOrderThatIsTheSourcesOwnColumn`.

**Cost.** Rows that have moved keep their nulls until Debezium sends them again.
