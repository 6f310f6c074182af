# With the guide's connector settings alone, long arrays stopped a lane

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/05.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** A user who copied the settings, but did not run the guide's `ALTER TABLE`, had a stopped lane at the first update.

**Cause.** Under the default replica identity the value cannot be known. On Debezium 3.7.1, an update that keeps a long `float8[]` and one that sets it to null gave the same `before` and `after`.

**Fix.** The guide's settings have `replica.identity.autoset.values`, by which the connector sets the full identity itself. Debezium's reselection of nulls was rejected: it reads a later state of the row.

**Test.** `DebeziumLongIT` runs no `ALTER TABLE` for it.

**Cost.** The connector's user must own the table, or the owner must still run that statement.
