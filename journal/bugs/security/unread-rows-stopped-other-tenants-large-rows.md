# One tenant's unread rows stopped all others' large rows

Date: 2027-01-06. Area: security. Status: fixed. Ids: N26.

Bug N26, caused by the fix of C8. Found by an independent test of security.

**How it showed.** With a heap of 512 MiB, a tenant left two rows of 88 MB unread. Another tenant's row of 5 MB then waited until they were gone.

**Cause.** Messages of 4 MiB or more share a third of the SQL server's heap, and each kept its part until its client had read it, or its time limit came.

**Fix.** `Room` gives that memory out in order of arrival. A call that has held its part for 10 s is ended when another principal waits and the memory
does not suffice. Fixed shares would have lowered the size of the largest row.

**Test.** `RoomTest`.

**Cost.** An honest client that takes over 10 s for such a batch loses its query while others wait for the memory. A tenant can still delay another's
large batch, by about 10 s for each of its slots. Speed was not measured.
