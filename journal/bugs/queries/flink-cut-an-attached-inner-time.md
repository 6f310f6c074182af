# Flink cut an attached inner time

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/51.

Found by an independent test of the clients and connectors.

**How it showed.** Through the front, Flink reads a time with microseconds inside an attached struct, and gives milliseconds. The promised refusal
does not come. That breaks P146.

**Cause.** That of [engines/07](an-attached-inner-value-refused-no-engine.md).

**Fix.** The converted copies are judged too.

**Test.** `AttachedTableTest.trinoAndFlinkAreRefusedANegativeZeroInsideAnAttachedStruct`.

**Cost.** None.
