# One query ended the SQL server, held its slots for hours, or took 30 times its memory

Date: 2027-01-06. Area: security. Status: fixed. Ids: C8.

Bug C8. Found by an independent test of security.

**How it showed.** A deeply nested JSON value ended the server with SIGSEGV. A constant that DuckDB computed while it planned kept its slot for
hours, whatever the time limit. Large strings took 2 GB under `--query-memory 64`, and so did forged parameters of a few hundred bytes.

**Cause.** All callers' SQL and Arrow messages were parsed and run in the server's own process. DuckDB cannot be interrupted everywhere, does not
count all its memory, and can crash. Slots went by credential, of which a principal can have many.

**Fix.** The server is now a gateway for raw bytes. It authenticates a call, gives it a slot, and passes it over a Unix socket to a runner: a JVM that
serves one credential for life, one call at a time. The server kills a runner when its call is cancelled or late, or when its resident memory, with the
heap, DuckDB and all that is read ahead, passes `--query-memory` plus 768 MiB. Only the runner's own ending makes a call a success. A runner ends when its
standard input closes. Slots and open calls are counted by principal, which `/v1/clock` now names. The watchdog inside the engine's process is gone.
`UntrustedSql` also refuses `EXPORT_STATE`, and a forbidden function that a string names.

The socket carries a few lengths and strings, and no gRPC, so that both ends can simply block, and a runner opens no port.

**Test.** In `SqlServerLongIT`: `aQueryThatCrashesDuckDbFailsAlone`, `aQueryThatCannotBeInterruptedStillEndsAtItsTimeLimit`,
`aClientThatNeverReadsLosesTheOnlySlot` and `noRunnerOutlivesAKilledServer`. Also `SqlServerIT.aQueryCannotTakeMemoryThatDuckDbDoesNotCount` and `AdmissionTest`.

**Cost.** Measured on an idle machine of 32 cores, as medians of three runs, through `fedcat sql` with its own start of 1.4 s:

| | Before | After |
|---|---|---|
| The server's start | 2.2 s | 3.2 s |
| Its memory when idle | 180 MiB | 210 MiB, and 160 MiB for the spare runner |
| The first query | 2.0 s | 2.2 s |
| 200 times `SELECT 42` | 8.9 s | 8.4 s |
| 2,000,000 rows of 100 bytes | 5.3 s | 5.5 s |

A call that finds neither a runner of its own nor a ready spare waits for a JVM to start. That happens with more credentials in use than `--max-queries`.
Runners share no connections to stores and no copies of remote files, and lose them after an idle minute. Listings now take a slot. A killed query's pin
lasts until it expires. Sorts, groups and joins that spilled under `--query-memory 1024` peaked at 1,323 MiB, of 1,792 allowed. The chart asks for 9 GiB in place of 8.
