# `verify` failed a sound table while its topic was trimmed

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N51.

Bug N51. Found by an independent test of the fixes to writing.

**How it showed.** Now and then it exited with 1, and named an `OffsetOutOfRangeException`.

**Cause.** It reads markers below the cut's start, which no pin protects. It allowed for a trim during that read, but not during the check for compaction that follows.

**Fix.** That check reports an offset that has gone as missing data too.

**Test.** `KafkaLongIT.offsetsThatAreTrimmedBeforeTheCheckForCompactionAreMissingData`. The script that showed it, with a steady trimmer, passes.

**Cost.** None.
