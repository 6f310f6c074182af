# A record's own scale and unit were ignored

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/18.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** After `ALTER COLUMN`, 12.34 read as 1234.00, and a time in 2027 as one in 1970.

**Cause.** The schema beside a JSON value was skipped. In Avro, the mapping's unit went before the named one.

**Fix.** `ConnectSchemas` gives each value the scale and unit that its record states.

**Test.** `DebeziumRecordsIT.aRecordsOwnSchemaTellsItsScaleAndUnit`.

**Cost.** Each record's schema is compared with the last one's, if a column has such a format.
