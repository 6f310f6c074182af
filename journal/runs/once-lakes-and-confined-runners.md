# Trials of `--once`, rows beside a lake, and confined runners

Date: 2027-01-10. Area: workers. Status: past.

Somebody who had not written them tried these on real processes at 9b841d72, with one node, a Kafka 4.4 broker and PyIceberg's tables on the local disk.

| Subject | What held |
|---|---|
| `--once` | A publisher after another was killed and the topic had gained two partitions, on 120,000 keyed records, and behind an open transaction. A publisher, mover, folder, renderer and collector beside a pool and a producer. A bad record ended a mover and a keyed publisher with 1 |
| Health | `stale` behind an open transaction, and `healthy` after its abort. Tables that trim a local log or a topic stayed `healthy` |
| Widened floats | Both cases of `AlteredCopiesIT`'s new test fail with the earlier `Fingerprints` |
| `changes` | Rows that came and went between two runs refuse nothing. A delete of a loaded row, a purged delete, an update and a cursor without a count of the dead are refused |
| Named ingests | Repeats after three changes of the schema, with `--skip`, with `--forget`, into another source, and three at once: no row was doubled |
| Rows beside a lake | `ingest` and `INSERT` refused copies with NaN, -0.0, emoji, lists, nulls, widened and absent columns. A shared key made the table `failing`, until the documented `DELETE` |
| Checksums | 523 files with escaped partition values: a replacement, a collection, a relocation and a purge. A flipped bit failed the query |
| Plain Iceberg | PyIceberg was refused with the reason, also after a later fold and a collection |
| Runners | As root and as an ordinary user: statements, a relocation, a purge, a replaced stores file, a relative one in the home directory, and new files beside it. No runner's view had its cluster's keys or the stores file |

**What broke.** [A mover's `--once`](../bugs/workers/a-movers-once-never-ended-beside-a-producer.md), [umask 002 and root's directories](../bugs/security/a-secured-cluster-refused-its-own-directories.md),
and [a relocation without the checksums](../bugs/stores/a-relocation-left-the-checksums-behind.md). `SilentMistakesIT` still expected a mover to give up at its first refusal, where it now tries for a minute.

**Left as it is.** `purge` went on exiting with 8 for a row store that was detached, since the catalog does not tell a freed store from one that was given up. An empty input under a finished name writes nothing and exits with 0.

**Not tried.** `load` beside a lake, a follower, S3, and the programs of 9929a886 themselves.
