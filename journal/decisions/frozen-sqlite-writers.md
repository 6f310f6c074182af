# Getting past a frozen SQLite writer

Date: 2027-01-04. Area: stores. Status: decided.

## The problem

The catalog fences a frozen corrector within seconds. SQLite does not know that. If the corrector froze inside a
transaction it keeps the write lock, and its replacement cannot stage anything. This is the usual case, not a rare one: of
101 freezes of a busy writer, 76 caught it with the lock.

## Options

| Design | Verdict |
|---|---|
| Wait | The lane is stuck for as long as the process is frozen. Not built. |
| Kill the holder | It may be a user's process, or another user's. Not built. |
| A database for each token, merged by readers | Never blocks, but reads and collection become a storage engine of our own. Not built. |
| Seal the database, copy it with `VACUUM INTO`, go on in the copy | Built (f657ca9). Gets past writers, but not past everyone. |
| The same, copying the files themselves | Chosen. |

Each lane has its own database, so a copy is of one lane. The seal comes before the copy, and a writer looks for a seal
after its commit. So either the copy has the transaction, or its writer knows to run it again. In the new generation a stale
writer meets the newer token and is refused.

## What we got wrong

We chose `VACUUM INTO` because, with a write-ahead log, a writer never blocks a reader. That is true of writers. But the
first process to open a database locks everyone out while it recovers the log, and so does the last to close it. Closing we
avoid, by closing a read-only connection last. Opening we cannot avoid, and we took it for too short to matter.

We measured this by freezing, at random moments, a process that opened, wrote, read, collected and closed in a loop. Another
process then had to write and read.

| Copy by | Freezes | No wait | Went on after a wait | Failed |
|---|---|---|---|---|
| `VACUUM INTO` | 125 | 54 | 69 | 2 |
| the files | 395 | 181 | 214 | 0 |

The wait was 2 to 3 s, or 10 s in the rare case where SQLite retries by itself before it gives up.

Copying a live database's files is normally a way to corrupt it. Here it is sealed, so the writes to it soon stop,
and the files are copied until they compare equal. That is a state which a crash could have left. We tried it with four
processes that wrote, sealed and collected while one was killed every half second. After 117 kills and 1,007 copies, all
30,079 confirmed writes were there, and SQLite's integrity check passed. `LaneDatabaseTest` has a short form of this.

## What it costs

A writer that is merely slow is left behind too. Its transaction runs again, so nothing is lost but the time of a copy. The
wait grows with the lane's size, so that a long collection is not thrown away again and again.

Reads go in pages of 2,048 rows, each its own transaction. So a slow query does not keep the write-ahead log from being
emptied, and it notices when the collector has overtaken it.

On one core of a busy machine, with rows of seven columns: 95,000 rows/s from the log into a lane, 200,000 rows/s read, 0.16 ms
to find a key among 500,000 rows, and 1.4 ms to find and stage a correction. A row store that took all 400,000 events a second
would need about five cores.
