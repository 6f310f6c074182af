# Backlogs of large rows, and wide tables, ended every pool

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E3.

Bug E3. Found by independent tests of the stores, the rows, the queries and security.

**How it showed.** A pool ended with `OutOfMemoryError`, and so did its successor: on a backlog of records of 100 kB, while the database of 40 tables
was down, on a backlog in many lanes, and on two empty tables of a million lanes each.

**Cause.** Work was bounded in rows and never in bytes. A hand-off into a row store held 20,000 rows, also while it waited. The renderer read all short
ranges ahead, a page of a row store had 2,048 rows, and an ingest's batch had 50,000. Each reader of a local log held a whole append.
A pool took every table, and kept an object for each lane.

**Fix.** Hand-offs into row stores take their memory from one budget for the process (`HeapShare`), and end where it runs out. Nobody waits for it,
so a database that is down makes other hand-offs smaller but does not stop them. The renderer streams. A page ends at 4 MiB, and a
frame of the local log is checked and read in pieces of 256 KiB. An ingest's batch ends at
a fixed size of its values, so that a repeat makes the same batches. A pool runs wide tables only within a budget of lanes (`LaneBudget`), and reports
those that it declines.

**Test.** `WorkerPoolIT.largeRowsAndWideTablesEndNoPool`, `BatchesTest` and
`DamagedLogTest.aLargeFrameIsReadInPiecesAndDamageBetweenThemIsNoticed`.

**Cost.** A large frame is read twice. A page from PostgreSQL takes a round trip for every 128 rows, and a renderer reads its lanes in turn; not measured. Rows on their way into
Parquet wait in DuckDB's memory, outside the heap, and are in no budget of the process.
