# The promise check at e5eb667c

Date: 2027-01-09. Area: testing. Status: past.

An independent check, on four cores of a busy machine. No run lost a row or gave a wrong answer. It found two bugs, both of which only stop a keyed table's publishing:
[schema changes starve its publisher](../bugs/workers/schema-changes-starve-a-keyed-publisher.md), and [a failing file store stops it](../bugs/workers/a-failing-file-store-stops-a-keyed-publish.md).

To repeat it, which took 15 minutes: `harness/rows/everything 4 120`. While the first bug is open, that will often exit with 1 on few cores, with `no more ['hand-offs from the log of r.keyed']`.

## The promises

The numbers are those of [the list at 30b91500](the-promises-at-30b91500.md). The README, the promises, the limits and the guides to writing rows, stores, workers, the SQL server and recovery were read again in full.
Of the other guides, only the lines that have lost or changed words since then were read. **R** is the record of `harness/rows --wide`, **C** that of `harness/promises`, and **S** a staged trial below.

| What fedcat promises | Numbers | Checked by |
|---|---|---|
| A saved commit is synced by a majority, is whole, is never lost, and is in every later cut | P1–3 | C, R |
| A request takes effect once, and a retry gets its outcome | P4–6 | C |
| Bad input, budgets and overload get stable answers | P7–12 | C, in part |
| A cut is one version, with each row once and one schema | P13–18 | C, R |
| Versions are ordered, and history has no gap | P19–22, P151 | C, R |
| A superseded claim is fenced | P23–26 | C, S; R by its rows |
| Nothing is served without a majority, and pinned cuts stay readable | P27–34 | C, R |
| Faults of nodes and their disks cost only time | P35–49 | C, R; not changes of voters |
| Faults of workers and stores cost no row | P50, P51, P61, P62 | R |
| Another pool takes a dead, frozen or stuck one's tables | P65–68 | S; R without the times |
| The cache changes no answer, and a file store stops no publish | P72–78 | R, S. **P76 is broken** |
| A repeated ingest or load doubles nothing; corrections and inboxes apply once | P79, P83, P86–89 | R |
| A statement is one commit, and nothing undoes it | P93–96 | R |
| `changes` prints each row once | P100 | R |
| A keyed table has each key once, and replays change nothing | P102–104 | R |
| Schema changes keep values, and work while rows move | P115, P116 | R. **P115 is broken for keyed tables** |
| A query or a front's snapshot is one fresh cut, whole or an error | P128, P129, P132, P140, P141, P144 | R |
| Revocations bind, and a backup has every earlier commit | P163, P171 | C |
| Guards of stores, purge, Debezium, bad records, types, attached tables, JDBC, plugins, other security, restores, upgrades, operations | the rest | not here |

**New since that list,** and not checked here: truncations, snapshots and deferrable keys of Debezium; deletes that are noted while a table is plain; a load's `--copies`; signed cached files for all of fedcat's engines;
checksums of a node's memory; freeing of dropped tables without a time limit; mixed clusters from level 11 on.

**Promised less than in that list:**

- 5.7 (P33) now excepts a late backup.
- 6.3 and 6.4 (P5, P6) no longer hold for every use of an id by another principal.
- 13.8 (P103) lets a record at or below a delete's order add a row if it cannot be a replay. P104 excepts a replayed tombstone without an order.
- A batch of `INSERT` is not one commit if it reads its own table (P137). `purge --wait` outlasts only half a minute of outage (P99).
- A shared log that goes back can cost another catalog its records (P52).
- The list's L1 to L3, where the documents promise less than the brief, are unchanged.

**Missing from `docs/promises.md`,** which says that it has them exactly: the repeat of an ingest (P79), corrections as one commit and the inbox (P86, P88), the pools' takeovers (P66), the plugins (P148) and most of security (P158–170). Only the guides have these.

## The runs

Each rows run had Kafka, PostgreSQL and MinIO. No run was repeated.

| Seed | Run | Faults | Amounts | Planted errors found | Result |
|---|---|---|---|---|---|
| 1 | R, 3 voters, 45 s | 12 | 996 rows, 148 answers, 240 keyed answers, 1,186 cuts | 23 of 27; four had no place | cannot tell: too little work |
| 2 | R, 3 voters, 200 s without lulls | 45 | 2,569 rows, 195 answers, 292 keyed answers, 1,589 cuts | 27 of 27 | passed, though the keyed table stood still for four minutes. So the lulls were added |
| 3 | R, 3 voters, 120 s | 36 | 19,649 rows, 772 corrections, 445 answers, 535 keyed answers, 132 runs of `changes`, 4,028 cuts | 27 of 27 | **failed**: the keyed table did not resume in two lulls. That is the first bug |
| 4 | `everything`: R, 5 voters, 120 s | 35 | 17,761 rows, 33 loads, 619 corrections, 291 answers, 268 keyed writes, 316 keyed answers, 96 runs of `changes`, 3,349 cuts | 27 of 27 | passed |
| 4 | `everything`: C, 5 secured voters, 180 s | 69 | 106,181 calls | 32 of 32 | passed |
| 5 | R with only the keyed table's clients, 180 s | 50 | 357 keyed writes, 79 of them statements, 3,045 replays, 333 answers, 28 runs of `changes` | 5 of 5 | no violation |
| 6 | R, 5 voters, 90 s of `power_cut,bad_disk,slow_disks,failing_disk,kill,freeze,server,server` | 23 | 12,092 rows, 609 corrections, 291 answers, 391 keyed answers, 113 runs of `changes`, 4,102 cuts | 27 of 27 | **failed** in one lull, with the signs of the first bug, though no stack was taken. It was stopped for lack of time before its last reads. No wrong answer until then |
| 2601 | C, 5 voters, `syncs,disks,kills,bare_majority`, 150 s | 47 | 48,426 calls | not planted | passed |
| 2602 | C, 5 secured voters, 120 s, beside another run | 23 | 24,711 calls | not planted | no violation, but incomplete: no hand-off from rows to files was saved |

After seed 3, the clients were made to yield the cores to nodes and stores, and the keyed client to ingest less often, since an ingest took 30 s. Both may make the first bug rarer. The schema changes that bring it were kept.

**Slow stores against hung ones.** Two pools ran a table on all three stores and a keyed one. With 1 s for each request to S3, 0.5 s to PostgreSQL or 0.7 s to Kafka, for 70 to 90 s each, no claim was given up,
and rows went on moving, though from PostgreSQL to files none within its 70 s. When only one pool's writes to S3 hung, the other had both tables within 25 s, and the four late commits were refused. All 8,444 rows were there once.

**Claims at `connections_per_principal`.** At 2 and 3, a Java client kept a claim of 6 s beside 300 large commits in flight. At 1 it cannot acquire one: the write ends as unknown, after `overloaded`. No document says that it needs two connections.

## Not checked

- The last row of the table above. Keyed tables without `order_by`, and `changes --deletes`.
- Power cuts of the stores, and more than one broker. Kafka and PostgreSQL were only killed.
- Security in the rows' record, and a claim at its principal's limit on a starved node.
- The new checks were proved on altered histories only, not on a build with a planted bug.
- A query's error is excused near any fault, so the record says little about availability. The cores were saturated, so the amounts are small.
