# Repairing one table hid a truncation from another

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N12.

Bug N12. Found by an independent test of the fixes to the stores.

**How it showed.** Two tables shared a topic. A partition was lost and filled again, and both stopped. Once the first was repaired, its collector trimmed the
topic up to the second's hold. The second then went on by itself with 150 of 250 rows, and `verify` passed.

**Cause.** A hold was only a position, here one of the lost log. The trim also took the batch by which the second table had noticed the truncation.

**Fix.** A hold records how far its table had published, with the lanes' marks. A collector checks every other table's hold against the log, and trims nothing while one is contradicted.

**Test.** `LogStoreContract.nothingIsTrimmedWhileAnotherTablesHoldSpeaksOfOtherRecords`, on the local log and on Kafka.

**Cost.** A collector checks the log twice more for each table that shares it. A hold of an earlier release has no marks until it next moves.
