# A short array of a wide row turned null

Date: 2027-01-09. Area: workers. Status: fixed.

Found as a lead of [an independent test](../../runs/the-fixes-to-keyed-tables-at-9c5d8267.md). It was shown with records in Debezium's shape, and not on the connector.

**How it showed.** Without a full replica identity, a null for a short array was believed. PostgreSQL stores even that apart if its row has hundreds of columns.

**Cause.** The row's length was judged by the table's columns, and numbers did not count.

**Fix.** `LongArrays` also judges it by the whole `after` of the record.

**Test.** `DebeziumRecordsIT.aNullForAShortArrayIsNotBelievedIfTheSourcesRowIsWide`.

**Cost.** Without that identity, an update that empties an array is read again, and in a wide row it is a bad record.

**A change of key that two rounds share** was still judged by the table's columns. Now its delete marks the array's length, and its insert the least length that its row could store apart.
The test is `DebeziumRecordsIT.aChangeOfKeyThatTwoRoundsShareLosesNoShortArrayOfAWideRowUnseen`.
