# After Kafka was put back from a copy, a collector trimmed another table's rows

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A29.

Bug A29. Found by an independent test of the stores.

**How it showed.** Kafka was put back from a cold copy that had every record, but was older than a second table's hold. The first table's collector
trimmed 100 rows that the second had published and not moved.

**Cause.** The holds' topic went back with the log, under the same id. Nothing in Kafka could show that a hold was missing.

**Fix.** The catalog knows. A table's retention lists the other tables that have published from a log with the same identity, and where each starts.
A collector trims nothing unless it finds a hold of each that covers that start, and says so. That table's publisher or collector posts its hold again.
The list has digests of the names, since a reader of one table may have no right to see another.

**Test.** `BrokenStoresIT.aLogIsNotTrimmedWhileAnotherTableThatReadsItHasLostItsHold`. Local logs and Kafka share the rule, in `TrimLimit`.

**Cost.** The retention of a table with a log takes a walk over all tables; not measured. A catalog cannot know the tables of another, nor does it list one that was just
dropped, so for those the holds remain the only protection.
