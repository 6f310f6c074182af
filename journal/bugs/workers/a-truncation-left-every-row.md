# A truncation left every row

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/17, K8.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** `TRUNCATE` was set aside, and later rows joined the stale ones. With the guide's settings it was not even sent.

**Cause.** It was not followed.

**Fix.** It kills the rows below its order, and a mark outdates the earlier records that other lanes or a replay bring. One without an order empties a table of one lane, and stops its lane among several. The guide has `skipped.operations=none`.

**Test.** `DebeziumRecordsIT.aTruncationTakesTheEarlierRowsOfEveryLaneAndOutlastsAReplay`.

**Cost.** None.
