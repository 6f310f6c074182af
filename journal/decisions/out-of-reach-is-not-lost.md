# Out of reach is not lost

Date: 2027-01-10. Area: stores. Status: in use.

**The problem.** Every failed read of a file became a `MissingDataException`, unless a local disk had refused it. 64 places catch that type, and most go on without the data.
A 500 from S3 made a keyed publisher take a replay for a new row. Expired keys made a query advise `detach --discard`, and `verify` list the files as missing. One cut connection failed a query.

| Option | Result |
|---|---|
| Look at the cause in each `catch` | Not tried: 64 places, and each new one could forget it. |
| Say "missing" only for a list of known causes, where a read fails | Rejected by reading. Avro, Thrift, gzip and the codecs report damage as any `IOException` or `RuntimeException`, just as a socket does. |
| Name the failure where the bytes come from | Chosen. `ReachedFile` wraps each file of each FileIO. All that it cannot prove is an `OutOfReachException`, so what a decoder then throws is about the bytes. |

The 64 catches did not change. Eight wider ones, which passed over any failure as a half-written file, now call `rethrowFrom`. One of them let a collector delete a manifest that it had not read, and with it the only trace of files at a former location.
`verify` and a restore's check called every failure `missing`, and now have `unchecked`.

**What counts as proof.** A reply to HEAD has no body, so its 404 may be a gateway's. It is confirmed by a GET before a loss is reported, and only then, since most such questions expect a no.
Iceberg's local file reports too many open files as "not found", and `File.length` gives 0 after any error, so both ask the disk again.
PostgreSQL is asked `pg_is_in_recovery()` in the round trip that begins each read. It was first asked only when a transaction found something missing, but callers also conclude that from a lane's state, or from a list of schemas.
Kafka needed only the type: a broker answers "unknown topic" or "out of range" only if it is registered, or the leader (read, not tested).

**Waiting once.** With PostgreSQL down, a query waited a minute for each cached file: 569 s for eight.

| Option | Result |
|---|---|
| A breaker that stays open until the server answers | Rejected by reading. A query that begins just before the server is back would fail, where it now waits and succeeds. |
| Remember the failure in the query's plan | Kept, in `VouchedRows`. Alone it leaves a second wait, for the read around the cache. |
| After a long wait in vain, fail that store's calls for 3 s | Kept, as `Outage`. It covers the second copy of a dead file and the read around the cache, without their knowing. |

**A wrong guess.** A dead file's second copy was first tried after any failure. `UnreadableStoreLongIT` then saw a query succeed beside a file that it might not read. A refusal is now reported at once.

**A miss.** Iceberg turns `NoSuchKey` into "not found" for a plain read but not for a range, so a deleted file was at first out of reach for SQL. `RemoteFilesLongIT` found that.

**Tests.** `FailingBucketLongIT` fails each request of twelve commands in three ways. `FailingBucketUpkeepLongIT` has `load`, an export, a discard, `purge` and the front. `ReachedFileTest`, `OutageTest` and `StandbyLongIT` have the rest.
