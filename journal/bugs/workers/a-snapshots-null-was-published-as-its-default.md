# A snapshot's null was published as its default

Date: 2027-01-10. Area: workers. Status: fixed. Ids: keyed/84.

**How it showed.** With Kafka Connect's default for `replace.null.with.default`, a null in Debezium's snapshot read as its column's default. The health warned only after a later change.

**Cause.** The converter writes the default, and a snapshot's row does not show that.

**Fix.** [Such a row waits for a proof](../../decisions/a-default-must-be-proved.md).

**Test.** `DoubtsIT`, and `DebeziumLongIT` with the real connector.
