# Dropped tables filled a pool's heap

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N163.

Bug N163. Found by an independent test with a tenant's key, on the default secured set-up.

**How it showed.** A tenant created and dropped wide tables, one at a time, under new names. After 55 of them the shared pool exited with `OutOfMemoryError`.

**Cause.** The Java client holds the last cut of each table, to be sent only its changes. It bounded them in number alone, and a pool allows 100,000.

**Fix.** A client's held tables may also take only an eighth of the heap. The least recently used make room.

**Test.** `HeldTablesTest.wideTablesMakeRoomLongBeforeThereAreTooManyOfThem`, and the finder's script.

**Cost.** A client whose tables exceed that gets some cuts whole. The bound is for each client, so a process with many, such as a front with many credentials, can hold more.
