# Many holds filled a pool's heap

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N207.

Bug N207. Found by an independent test of the clients, with a tenant's key.

**How it showed.** A tenant put 200 sparse files of 8 MiB among the holds of its own local log. Each pool that read them ended with an `OutOfMemoryError`.

**Cause.** The size of each note was bounded, but not their sum.

**Fix.** The notes of one board may take a sixteenth of the heap, and at most 256 MiB. Beyond that the read fails, so the log is kept and not trimmed.
The bound is for each read, and not for all that run at once.

**Test.** `DamagedLogTest.notesThatAreTooLargeTogetherAreRefused`.

**Cost.** A log with more true holds than that is refused too.
