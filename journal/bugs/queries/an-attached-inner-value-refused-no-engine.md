# A misread value inside an attached struct refused no engine

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/07.

Found by independent tests of the engines.

**How it showed.** Trino lost rows with `-0.0` inside an attached struct, and Flink cut a time there, without the promised refusals.

**Cause.** The search went by the table's inner ids, in files that have the owner's.

**Fix.** The converted copies are judged too.

**Test.** `AttachedTableTest.trinoAndFlinkAreRefusedANegativeZeroInsideAnAttachedStruct`.

**Cost.** None.
