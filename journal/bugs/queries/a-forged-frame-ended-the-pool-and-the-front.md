# A forged frame ended the pool and the front

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N204.

Bug N204. Found by an independent test of the clients, with a tenant's key.

**How it showed.** A tenant appended 48 bytes to its own local log. Each pool and front that read them ended with an `OutOfMemoryError`, at any size of heap.

**Cause.** The frame's checksums were sound, so the reader believed that its record had 2 GiB, and made room for that. A frame of a negative size would have been scanned for ever.

**Fix.** A record must lie within its frame, or the read fails. A header with sizes that no writer can give it is no frame.

**Test.** `DamagedLogTest.aRecordIsNotBelievedToBeLongerThanItsFrame` and `aHeaderThatEndsWhereItBeginsIsNoFrame`.

**Cost.** None is known.
