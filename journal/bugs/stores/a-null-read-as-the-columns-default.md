# With the guide's settings, a null read as its column's default

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/06.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** A `NULL` in a column with a `DEFAULT` read as that default.

**Cause.** Kafka Connect's converter writes the default for a null. Such a record has the same bytes as one that holds the default, so no reader can tell.

**Fix.** The guide's settings turn that off.

**Test.** `DebeziumLongIT`, which reads the settings from the guide.

**Cost.** An existing connector needs the setting, and a new snapshot.
