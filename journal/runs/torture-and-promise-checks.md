# Runs of torture and of the promise checker, up to 3e28f9b0

Date: 2027-01-08. Area: catalog. Status: past.

`fedcat torture` runs a cluster under load and faults, records what every client sent and got back, and checks that
history against [the promises](../../docs/promises.md). It was written from the documents and the public API, without
reading `catalog` or `server`.

At commit 7ca8048, an independent check made [41 runs](#the-runs) of it with 41 million operations, on one machine and on separate ones.
**None gave a wrong answer or lost data.** It found [two bugs](#what-failed), which are fixed: a sound backup was refused, and a client gave the wrong error.
The same check reported all ten [planted bugs](#can-the-check-fail). [Some things are not covered](#what-is-not-covered).
Small nodes that are [offered far too much](#faults-under-overload) serve almost nothing, and those that get a few percent of a core
[do not recover in time](#starved-nodes).

```
bin/fedcat torture --seconds 180 --seed 7 --voters 5 --report report.json
bin/fedcat torture --faults isolate,freeze                      # only these kinds
bin/fedcat torture --replicas 3 --zones 3 --faults all --secured
bin/fedcat torture --stores real                                # on Kafka and PostgreSQL
bin/fedcat torture --scenario rush                              # or cache, outage, restore, schema-storm, pin, pin-without-majority
bin/fedcat torture --catalog URL,URL,URL                        # a running cluster; you trouble its nodes
bin/fedcat torture --recheck DIR/history.jsonl.gz               # judge a saved history again
```

A broken promise is printed under its number, with the calls that contradict each other, and the exit code is 1. The
history is always kept. So are the logs, disks and stores of a run that fails. The report says how often each promise
was put to the test.

With `--catalog`, name every node, and heal the cluster within 90 seconds of the run's end. The run uses a new namespace,
and leaves its tables behind.

## The load

- **A real table**, with a log, a row store and files. A producer appends. Two worker processes publish, move, correct,
  fold, compact, render and collect. An editor adds, renames, widens and drops columns. Scanners read every row, at once and around the end of the cut's pin, from the stores and again through [the cache](../../docs/cache.md).
  Each worker process also runs an [Iceberg REST front](../../docs/iceberg-rest.md), which is killed and frozen with it. Another scanner reads the fronts' snapshots, and they are judged as cuts are.
- **Three paper tables**, which have no stores. Eight writers take each other's claims over, sleep past expiry, and send
  old bounds, old schemas and ended tokens. The tables are also remapped, dropped and created again.
- **Readers** ask each voter and read replica by name over plain HTTP, so that no client library can hide a stale answer.
  Java clients make overlapping calls. Others follow history and take named pins.
- **Retries** repeat old requests, and send other requests under used ids.
- **Guests**, with `--secured`, get a key and then lose it or its grant.
- **Strangers**, with `--strangers`, come on top. An editor adds columns with [unique fields](../../docs/stores.md#added-columns), under the same
  names. Cuts are taken by new Java clients, and on new connections. A vandal sends commits that begin well and end badly.

Workers reach the catalog through a recording proxy, so the history has a commit even if its sender was killed. Pins
last 6 seconds and a snapshot is taken every 1,500 entries, so that collection and truncation happen all the time.

## The faults

Up to three overlap, for a few seconds. The seed fixes their order and lengths and the draw of victims; who leads, and
how threads interleave, it cannot fix. Those on request are dealt when `--faults` names them or is `all`.

| Of | Kinds |
|---|---|
| processes | `kill`, `kill-minority`, `kill-majority`, `kill-all-restart-majority`, `restart`, `reboot`, `reboot-all`, `freeze`, `freeze-majority` |
| links | `isolate`, `partition`, `partition-all`, `one-way-partition`, `bridged-partition`, `slow-links`, `lost-replies` |
| disks | `empty-disk`, `old-disk`, `corrupt-disk`, `full-disk`, `old-disk-decides`, `empty-disk-decides` |
| snapshots | `crash-in-snapshot`, `crash-in-snapshot-install` |
| wall clocks | `clock-ahead`, `clock-behind`: by 15 minutes, while the node runs |
| voters | `add-voter`, `remove-voter`: the one during other faults, the other after them |
| workers | `kill-worker`, `freeze-worker`, `kill-mover-after-copy`, `freeze-mover-after-copy`, `recreate-under-frozen-mover` |
| stores, with `--stores real` | `restart-broker`, `restart-database`: SIGKILL, and a start within 3 seconds |
| read replicas, with `--replicas` | `kill-replicas`, `freeze-replicas`, `isolate-replicas`, `one-way-replica`, `replicas-with-minority`, `replica-on-one-voter`, `replica-leaves`, `replica-left-behind` |
| the cache and the fronts, in `cache` | `kill-renderers`, `freeze-renderers`, `kill-fronts`, `freeze-fronts`: one or both. Again and again: `delete-cache`, `delete-cached-files`, `truncate-cached-files`, `flip-cached-bits`, `damage-indexes` |
| SIGTERM, on request | `stop-leader`, `stop-any` |
| each step of a copy, on request | `kill-in-copy`, `kill-in-change-of-voters`: slow links and syncs stretch a snapshot's copy and load, and the receiver, the leader, both or all are killed at one of its steps |
| disks as voters change, on request | `old-disk-while-adding`, `old-disk-while-removing` |
| stalled disks, on request | `hung-disk`, `slow-disk`: one voter's syncs hang, or take 300 ms to 2 s. `hung-leader`. `slow-disks`: those of all voters are slow, and the leader may be killed |
| one link, on request | `cut-off-from-leader`: one way or both |
| hosts, on request | `change-host`: a voter is rescheduled, and may return to the witness that it left, with an old or current disk. `former-host-decides` |
| zones, on request, with `--zones` | `reboot-zone`, `freeze-zone`, `isolate-zone`: its voters and its read replicas at once |
| processors, on request | `reboot-all-starved`: for 15 s, the rebooted voters run for only a tenth of the time |
| two steps, on request | `crowd`: two bursts of 3,500 connections, and a kill. `stall-then-kill`, of the leader. `reboot-without-one`: a voter reboots while another is dead. `far-replica`: its voters' replies overtake each other, and one is killed |

The three `-decides` faults stage the case in which plain Raft loses a commit: a bare majority saves it, one of them
forgets it, the rest die, and the forgetful one meets the voters that never had it. At most a minority of the disks are
bad at once (A1). Clock faults need libfaketime and full disks need `prlimit`. Without them, the report lists those
faults under `faults_skipped`.

## The scenarios

| Scenario | Is |
|---|---|
| `faults` | The load under those faults. It is the default. |
| `rush` | The same, while each node is asked for 4,000 cuts a second, and again the instant that anyone sees a new version. Bursts of up to 258 commits go to a wide table. Most faults are brief blows: a node is frozen or cut off for 5 to 600 ms, again and again. Unless it is secured, up to six backups are taken and then restored. |
| `outage` | The usual load, and a peak on top: 2,000 publishes a second to 1,000 tables of 256 lanes, and 5,000 cuts a second from 3,000 Java clients. The voters and three read replicas have heaps of 384 MiB, and threads for two cores. After 200,000 commits, a majority is killed for 30 s. The peak's cuts are checked as they arrive, and only each second's totals enter the history, so 3.1 is not checked. It takes about four minutes, and needs a quiet machine. |
| `cache` | The usual load, with two renderers and two fronts as processes of their own, under their faults and a few of nodes and workers. Scanners read through the cache under filters. Iceberg's own Java client loads snapshots on six threads and plans them under filters: at once, at the end of their pin, and at a named version that only the front's pin still holds. The collector leaves cached files alone for two minutes, so only a longer run tests their deletion. |
| `restore` | `faults` with up to six backups. Each is restored on one voter of a new cluster, whose other voters are founded empty. As that cluster begins, the holder is killed, cut off, late or erased, or the others are killed, or all reboot. A last backup is restored onto the stores, beside the old catalog, and checked as `backup check` does. |
| `schema-storm` | Columns are added amid hand-offs. 2,300 Java clients ask for 51,000 cuts a second. 64 real movers copy, a column is added, and only then do they commit. No hand-off may be refused. Twenty columns are added by name, and then five with [unique fields](../../docs/stores.md#added-columns). |
| `pin` | A cut is taken, its rows are handed off and compacted, and the leader is killed. After 595 of the real 600 seconds it must scan the same. Then its space must be freed. |
| `pin-without-majority` | The same, with two voters of three dead until the scan. |

## Each promise, and its check

The checks are in `harness/torture/src/main/java/io/fedcat/harness/torture`. Before a run
ends, every request is retried until it has an outcome, so the judge knows every commit. A run of 30 seconds is part of
`./mvnw verify`.

| Promise | The history must show | Check |
|---|---|---|
| 1.1 saved is kept | No version is given twice, and every later cut has the commit. | `Ledger`, `CutCheck` |
| 1.2, 1.4, 3.2, 3.3 real-time order | No commit or read has a version below one that anybody had received before it was sent. | `OrderCheck` |
| 1.3, 2.1 one version | Every cut equals a replay of the saved commits up to its version, and any other cut at that version. | `CutCheck` |
| 2.2 one schema | Every source maps exactly the schema's columns. | `CutCheck` |
| 2.3 every row once | Each saved change began at its bounds. Each scan has exactly the rows that were published and not deleted. | `Replay`, `RowCheck` |
| 2.4 no row changes | No saved hand-off missed a correction or a column's values. Each scanned value is the one appended, or its last correction, in the column with the right id. | `Replay`, `RowCheck` |
| 2.5 no needless refusal | Each refusal had a reason at some version that it could have met. | `RefusalCheck`, `ClaimCheck` |
| 3.1 one version each | Every version is one saved commit's. | `OrderCheck` |
| 3.4 one client's order | A Java client's cuts never go back, in the order of delivery. | `OrderCheck` |
| 4.1 to 4.5 fencing | One order of all grants, renewals, releases, commits and listings fits real time, the tokens and the versions. In it each claim is used only while it lives, has no rival, and ends only for a cause. | `ClaimCheck` |
| 5.1 no majority, no answer | A node that a fault has stranded serves and decides nothing, not even rightly. | `MajorityCheck` |
| 5.2 503 in 2 s | It says so in time. Time in which it did not answer `/healthz` either is not counted. | `MajorityCheck` |
| 5.3 to 5.5 pins | No reading of the horizon passes a pinned version, or goes back. Named pins give their version, and are refused only out of range. | `PinCheck` |
| 5.6 data is kept | Each retention covers every version from its horizon on. No scan fails within its pin. One after it may fail, but not give other rows. | `RetentionCheck`, `RowCheck` |
| 5.7 space is freed | In the pin scenarios, the files of a cut are gone and the stores have shrunk within the retention and 90 s of its pin's end. | `PinRun` |
| 6.1 to 6.4 outcomes | All attempts under an id get one outcome, and another request gets `id_reused`. A second effect, or a refused one, would break 2.1 and 3.1. | `Ledger` |
| 7.1 to 7.4 history | Each page lists exactly the table's commits in its range, with authors and tokens, and reaches all that were saved before. | `FeedCheck` |
| 8.1, 8.3 errors | A sound request gets no error but 503. No node with a sound disk stops. | `RefusalCheck`, `Operator` |
| 8.2 bad input | The vandal's commits get `malformed`, or 503. One that took effect would break 3.1. | `Writes` |
| 9.1, 9.5 bad disks | All of the above, under the disk faults. A node with a damaged or full disk stops or serves again. | `Operator` |
| 9.2 a majority serves | While a fault that spares a majority is the only one, each voter that it spares serves a cut and saves a commit. | `Nemesis` |
| 9.3 after a reboot | A voter that reaches a majority, but not all, names the one that it waits for, and counts as stranded. | `Ordeals` |
| 9.6 voters change | Each change ends, with the voters that were asked for. | `Operator` |
| 9.7 SIGTERM | No call of a Java client fails. The node answers what was sent to it up to 300 ms after the signal. For a second, no other node answers 503. A stop during which another node stalled is not judged. | `DepartureCheck` |
| 9.8 stalled disks | Within 10 s of a leader's disk hanging, another voter leads and the old leader is not ready. While all disks are slow, every voter serves. `StalledDisksIT` holds the 3 s. | `PartialFailures` |
| capacity | No call gets `overloaded`, except from a node that has just stalled or is flooded by a `crowd`, in `rush`, `outage` and `schema-storm`, and with `--catalog`. A write may also get it during `slow-disks`, or while another fault of the voters overlaps a slow or hung disk. | `OverloadCheck` |
| sustained | In `outage`, from 15 s into the peak until the kill, no publish is due for over 5 s. | `OutageCheck` |
| recovery | In `outage`, 99% of each second's cuts are served from 10 s after the restart, and no publish is due for over 5 s from 30 s after it. There are at most three elections. | `OutageCheck` |
| 10.1 to 10.3 replicas' answers | All of the above. Replicas that are cut off with a minority of the voters count as stranded. | `MajorityCheck` |
| 10.4, 10.5 replicas serve | While a fault that spares a majority is the only one, each replica that it spares gives a cut. So does one that reaches a single voter. After healing, each also saves a commit. | `Nemesis`, `ReplicaFaults`, `Operator` |
| 10.6 replicas are listed | Within 15 s of each healing, and of a replica's leaving, every voter lists exactly those that run. | `Operator` |
| [zones](../../model/README.md#how-clients-choose-a-node) | While a zone with a minority of the voters is lost, the others serve, and so do their replicas. A Java client of the lost zone gets a cut. | `ZoneFaults` |
| [the front](../../docs/promises.md#the-iceberg-rest-front) | A snapshot has the schema and the rows of the version that its id names. It has every change that anybody knew of before it was asked for, and no later snapshot or cut is older. A named version gives that version. | `FrontCheck`, `RowCheck` |
| [the cache](../../docs/cache.md#what-you-can-rely-on) | Harm to its files never gives a wrong row. A scan may fail only on a file that was harmed while it ran or, through a front, up to 25 s before it asked. | `RowCheck`, `CacheDamage` |
| 11.1 backups | A backup has every commit saved before it. Every cut from any node of the restored cluster equals the replay at the backup's version. | `RestoreCheck`, `Restoration` |
| 11.2 to 11.4 after a restore | Versions, tokens and table ids are above the old cluster's and the last restore's. Old requests are forgotten, and no claim or pin is left. A lost version gets `restored`. A quarantined table gives no claim, commit or retention. | `RestoreCheck`, `Resumption` |
| 11.5, 11.6 the takeover | The check passes and erases nothing. The old collector deletes nothing that the restored table shows, and the new one nothing that was saved after the backup. | `Takeover` |
| [keys and grants](../../docs/security.md#when-a-change-takes-effect) | Once a change is saved, each node that answers a guest obeys it, at once and for the rest of the run. | `Doorkeeper` |
| [overload](../../docs/operating.md#when-a-node-is-offered-too-much) | A cut on a new connection that gets `overloaded` also gets `Retry-After`. | `Reads` |
| progress | After each healing, every voter serves a cut and saves a commit. At the end the workers bring every row into the files. Each within 90 s. | `Operator`, `Workload` |

## The runs

Unless it says otherwise, all were at **7ca8048**, on new seeds, and independent of the implementation. These are all the runs of that
check on that commit, and none was repeated. Odd seeds had 3 voters, and even ones `--voters 5`, but for 720 and 732.

### What failed

- **A sound backup was refused** (`restore`, seed 761). It was fetched from a node whose wall clock was 15 minutes ahead. The machine that
  restored it had the right time, as [11.2](../../docs/promises.md#11-backups) asks, but was told to set its clock.
- **A Java client with no open files left said `unauthenticated`**, since it could not read its credential (`flood`, seed 783).

Both are fixed in **6cba3f4**, which changes nothing else in the system. Only these runs were made on it:

| Run | Operations | Faults | Violations |
|---|---|---|---|
| `--scenario restore --seconds 45 --strangers --seed 761` | 100,989 | 19 | **0** |
| `--scenario restore --seconds 45 --faults clock-ahead,clock-behind --seed 765` | 105,521 | 24 | **0** |
| `--seconds 80 --faults all --replicas 2 --secured --strangers --seed 801` | 137,324 | 12 | **0** |
| `--seconds 80 --voters 5 --strangers --seed 802` | 149,081 | 21 | **0** |
| `--seconds 150 --faults all --replicas 3 --zones 3 --secured --strangers --seed 803` | 270,842 | 20 | **0** |
| `--seconds 150 --voters 5 --faults all --strangers --seed 804` | 265,750 | 25 | **0** |
| [`flood`](#faults-under-overload), 783, on a machine of 32 cores. It obtained 98,296 cuts, and counted no wrong answer. | 114,958 | 36 | **0** |

A seed does not fix when a backup is fetched, and in neither restore did one come from a node while its clock was ahead.
So we staged that by hand, with libfaketime: 7ca8048 refused the backup, and 6cba3f4 restored it with a warning.

### On one machine

Seeds below 740 ran up to seven at once, on 32 cores that other work kept at a load of about 100; the storm came after them. That machine
stood still three times, for 107 s in all. The others each had a VM of 8 cores.
Each was `bin/fedcat torture --scenario SCENARIO --seed SEED` with these options. `Z` stands for `--replicas 3 --zones 3`, and a seed with * also had `--strangers`.

| Scenario | Options | Seeds |
|---|---|---|
| `faults`, `--seconds 180` | none | 710, 711, 712*, 713*, 722 |
| | `--secured` | 721*, 723 |
| | `--replicas 2` | 718* |
| | `--faults all` | 703*, 716*, 717 |
| | `--faults all --secured` | 704 |
| | `--faults all --stores real` | 706 |
| | `--faults all --replicas 2` | 714 |
| | `--faults all --replicas 2 --secured` | 715 |
| | `--faults all --replicas 2 --stores real` | 705* |
| | `--faults all --replicas 2 --zones 3` | 702*, 709 |
| | `--faults all Z` | 719* |
| | `--faults all Z --secured` | 701*, 708 |
| | `Z --secured --faults reboot-zone,freeze-zone,isolate-zone,reboot-all-starved,crowd,far-replica` | 707 |
| | `--stores real --faults restart-broker,restart-database,kill,isolate,kill-mover-after-copy,freeze-worker,lost-replies` | 720* |
| `rush`, `--seconds 150` | none | 742, 749 |
| | `--replicas 2` | 741* |
| | `--replicas 2 --secured` | 743* |
| | `--faults all Z` | 745* |
| | `--faults all --replicas 1 --zones 3` | 746 |
| | `--faults all --secured` | 747* |
| `restore`, `--seconds 45` | none | 761*, 762, 763, 764* |

| Scenario | Runs | Operations | Faults | Violations | |
|---|---|---|---|---|---|
| `faults` | 23 | 4,970,384 | 559 | **0** | 55 kinds. 9 losses of a zone. Kafka was killed 6 times, and PostgreSQL 7. |
| `rush` | 7 | 17,313,455 | 172 | **0** | And 918 brief blows. For 390 seconds, as many nodes as there were voters each served 3,000 cuts a second. |
| `restore` | 4 | 332,181 | 64 | **1** | 22 of the faults met a restore. Seed 761 broke off at its sixth backup. |
| `schema-storm`, seed 731 | 1 | 4,321,421 | | **0** | 25 columns, five of them with unique fields, each with 64 hand-offs in flight, at 51,885 cuts a second. |
| `pin --seconds 120`, seed 732 | 1 | 1,789 | 1 | **0** | 37 s after the pin's end, the stores had gone from 16.0 MB to 1.0 MB. |
| `pin-without-majority --seconds 60`, seed 733 | 1 | 2,676 | 2 | **0** | The same after 628 s: the catalog clock stands still without a majority. |

The first three rows had 15,160,029 cuts, 81,755 hand-offs, 20,164 corrections, 17,181
schema changes, 63,869 refusals for an ended claim and 9,514 scans.

### On separate VMs, with TLS and power loss

Two clusters met the same faults at the same time. Each had six VMs of 4 cores in three zones, on disks held to 3,000 operations a second.
A power loss drops unsynced writes. For each, two VMs of 8 cores made the load, with an admin's access key:

```
fedcat torture --catalog URLS --secured --strangers --scenario rush --faults all --seconds 350 --seed N
fedcat bench workloads/tidewater.json --catalog URLS --warmup 5 --duration 320
```

- **Five power losses of all nodes,** four with the witnesses erased. Two came while only a bare majority was saving, and the network came
  back split another way. One came five seconds into the recovery from another.
- **Three power losses of a zone.** Twice it came back with empty disks.
- **Nine partitions,** one of them one-way, and a freeze of a zone. For ten seconds, packets were lost, repeated and reordered.
- A read replica was held to 4 Mbit/s for 15 s, and every certificate was renewed.

| Voters, read replicas | 3, 3 | 5, 1 |
|---|---|---|
| `N`; retention | 771; 6 seconds | 772; 10 minutes |
| Brief freezes of the leader | 29 | 33 |
| `torture`: operations, violations | 6,926,941, **0** | 7,045,534, **0** |
| Calls to nodes without a majority, and those served (5.1) | 165,681, **0** | 237,043, **0** |
| Tidewater: cuts checked, wrong | 14,690,924, **0** | 14,656,049, **0** |
| Tidewater: cuts that failed | 1,615,766 | 1,630,624 |

Every node came back by itself. The generator ran late, so these runs say nothing of latency. After their load, both runs of `torture` hung:
one of its own calls had no timeout, and waited on a node that had lost power. We closed their idle sockets by hand, and they ran to their end. That call now has one.

Under `--catalog` the judge does not know the faults. For 5.1 and 5.2, each partition was appended as a
`FaultDealt` line, less 0.3 s at either end, and the history was judged again with `--recheck`.

**The stores** were checked by hand. Two ingesters, a publisher, three movers, a folder and a collector worked on one more VM, which lost power six times,
five of them with all nodes. SQL then showed each of 156 acknowledged batches of 1,000 rows exactly once, and `fedcat verify`
was clean. Four batches that were not acknowledged were there too, two of them in part, with no row twice.

### Faults under overload

```
harness/overloaded-torture workloads/range/swamp.json 781 DIR      # and flood.json, 783
```

Three voters and a read replica, with TLS, share two cores of a VM of 8, and the generator uses those too. The benchmark offers them far too much for 100 s,
and `torture` runs beside it. The leader is frozen, killed and frozen; in `swamp`, the first two blows came while the benchmark was still setting up.

| Workload | Cuts offered, and obtained | Cuts checked, wrong | Commit p99 | `torture`: operations, violations |
|---|---|---|---|---|
| `swamp` | 14,502,682, **12,853** | 23,459, **0** | 50 s | 75,527, **0** |
| `flood` | 1,360,293, **1,341** | 3,380, no wrong cut seen | 5 s | 78,647, **0** |

So no promise broke, but **such nodes serve almost nothing**, also between the bursts, until the load ends. Then they recover.
In `flood` the benchmark counted 16,435 wrong answers, and failed. All five that it printed were [the wrong error](#what-failed) above; it does not keep the others.
[The journal](../decisions/restarting.md#restarting-in-a-crowd) has runs without TLS, and how soon they recovered.

### Starved nodes

One kind of run is known to fail, on progress alone. When all voters reboot under load and get only a few percent of a
core each, they do not serve within the 90 seconds that `torture` allows. Such nodes are not *running* (5.2), and no answer was
wrong. This was [measured on earlier code](../decisions/judging-histories.md#starved-nodes), and not again.
After a famine of 15 seconds they do recover, under full load: the runs above dealt `reboot-all-starved` 9 times.

## The cache and the fronts

An independent review ran `--scenario cache` on one overloaded machine. These are all its runs but those with a planted bug and `CacheTortureLongIT`. None broke a promise.
A failed scan is one that met a file which the run had harmed. [The journal](cache-and-front-under-faults.md) has the four bugs that the review found in other ways.

| Seed | Options | Code | Faults | Snapshots loaded | Scans compared through the cache | Through a front | Failed scans |
|--:|---|---|--:|--:|--:|--:|--:|
| 2001 | `--seconds 70` | a draft of 43f7c47 | 16 | 288 | 182 | 39 | 27 |
| 2002 | `--seconds 200` | the same | 44 | 687 | 367 | 95 | 61 |
| 1 | `--seconds 330 --retention-seconds 150 --faults kill-fronts,freeze-renderers` | the same | 55 | 137 | 384 | 42 | 0 |
| 2003 | `--seconds 120 --stores real` | 3b05f46 | 38 | 1,084 | 320 | 112 | 64 |
| 2004 | `--seconds 120 --secured --strangers` | 3b05f46 | 31 | 1,397 | 456 | 149 | 58 |

## Can the check fail?

`harness/planted-bugs/run` (`harness/planted-bugs`) plants each of its bugs in a scratch copy of the tree, tortures that, and
demands a violation of a promise that the bug is known to break. At 7ca8048, one run of each gave this:

| Planted bug | Reported under |
|---|---|
| no token check | 4.4 |
| a leader serves cuts with no majority round | 1.4, 3.3, 5.1 and two more |
| a hand-off is split into two commits | 2.3 |
| columns are matched by name | 2.4 |
| a move drops a correction | 2.3, 2.4 |
| collection before the horizon | 5.6 |
| a voter with an old disk votes | 1.1, 1.3, 3.2, 3.3 and 15 more |
| a read is confirmed by logs that differ | 1.2, 1.4, 3.3 and four more |
| a node serves an entry that the leader has not applied | 3.3 |
| a follower feeds a read replica an entry that its round has not confirmed (planted again and run later) | 3.3 |
| a voter believes a witness that it left on a former host (added and run later) | 1.1, 1.3, 3.2, 3.3 and 15 more |

Three were added later: a leader takes its health checks for a lease (5.1), a leader whose disk hangs is not replaced (9.8), and a voter that is cut off from the leader gets no relay (9.2).
Three are for `cache`: a cached row is read in spite of a correction (2.4), a front reuses a snapshot of a table that has changed (1.2), and
cached files are collected before the horizon (5.6).

The judge also has tests of its own, which feed it histories with violations and histories that only look wrong.
The checks of zones, restores, revoked keys, power loss, reboots, bad input and syncs have no planted bug. Each was
[made to fail from outside](../decisions/judging-histories.md#zones-restores-and-old-guests).

## What is not covered

`torture` leaves these to single cases in `acceptance` and the modules' tests:

- Most bad input and all limits (8), founding and vouching (9.4), how soon a waiting follower is woken, JWTs, quotas and the Python client.
- A healthy node that takes a new connection and never answers it. After 10 s that counts as a failed read, which is allowed.
- Attaching and detaching sources, adding lanes, types other than `int` and `long`, and remaps of real rows.
- S3, Spark and Trino. Kafka and PostgreSQL are only killed, and a scan that waits for them past its pin is not judged.
- A read replica that is new to the cluster, and which zone a replica or a client reads from.

It has these blind spots:

- A killed process keeps its unsynced writes. So only `SyncsLongIT` and the runs on VMs show that 1.1's majority has *synced*. Those runs leave
  out 3.1, 8.3, 9.2 and restores, and do not change the voters.
- `flip-cached-bits` waits for the scans that are under way, since no reader can find a bit that flips between its check of a file and its reading. Files that a front lists are read with fedcat's checksums, which other engines do not have.
- Service (9.2) is demanded during one fault at a time. Where faults overlap, it is demanded only after they heal.
- Where it offers too much on purpose, it excuses any `overloaded`. It does not judge `retry_after_ms`.
  Most nodes keep up with a `crowd`, so `Retry-After` was put to the test only 25 times.
- Of 9.7, it does not judge the exit status, the five seconds, or a stop during another fault.
- It checks the corrections that were committed, but not that each one that the corrector reported was.
- Its proxy reads binary commits with the client's own decoder, and its scans use the stores' own readers.

Nothing checks these:

- **1.1** A torn block, or a missing sync of a directory in the stores. The VMs' power losses tear none, and any sync there saves all renames.
- **6.3** The 15 minutes pass only on a clock that a test sets.
- **8** Dropping a table while the heap is full.
- **11** A failure during `backup check`, or the loss of the only restored disk before the cluster first serves.

## The same answers everywhere

`DifferentialLongIT` (`harness/engines/src/test/java/io/fedcat/harness/engines/differential`) generates rows of every type, with
extremes and nulls, and queries with filters, aggregates, limits and joins. It takes five tables through every kind of hand-off, a fold, a
compaction, corrections, every kind of schema change and collection. After each step, `fedcat sql`, Spark and Trino must each give the
answers of a model that reads no store. A pinned version must give its old answers after a collection.

| Log | Row store | Files | Attached history | Workers and `fedcat sql` run |
|---|---|---|---|---|
| local, JSON | SQLite | on the disk | on the disk | in New York |
| Kafka, JSON, tiny segments | PostgreSQL | on S3 | on S3 | in Turkish, on Lord Howe Island |
| Kafka, Avro, `LogAppendTime` | PostgreSQL | on the disk | none | with no locale, in Samoa |
| local, JSON | SQLite | on S3 | none | in Turkish, on Lord Howe Island |
| Kafka, JSON | PostgreSQL | on S3 | on S3, with the table's own field ids | in New York |

Only the fourth table has a [renderer](../../docs/cache.md). After each step it is queried with the stale cache of the step before, and again once the renderer has run.
Trino's own Iceberg connector also queries it, through [the front](../../docs/iceberg-rest.md), and is the only reader of the fifth. With either connector, Trino's dynamic row filter is off only for joins on floats, where it loses `-0.0`.

The other four are also queried through the SQL server, by the stock JDBC driver in the table's time zone, with every constant as a bound parameter.
The changes of schema swap the names of columns, and give a column's name to a new one of another type. After each step, the first query of a
new process is a bare `LIMIT`.

The processes of Spark and Trino have those three settings among them. PostgreSQL has ten unusual settings. Producers abort every other
transaction, and Kafka's three brokers are killed and restarted in turn. During each step, the owner of the attached table appends, rewrites
its manifests and files, expires all but the tagged snapshot, and deletes old metadata and orphan files.

```sh
JAVA25_HOME=/path/to/jdk-25 ./mvnw verify -Dquick -Plong -pl harness/engines -am -Dfailsafe.failIfNoSpecifiedTests=false \
  -Dit.test=DifferentialLongIT -Ddifferential.seed=7 -Ddifferential.rounds=3 -Ddifferential.queries=20
```

CI runs seed 1, for one round, with 8 new queries after each step, or 4 for JDBC and for the fifth table. Without `JAVA25_HOME`, Trino is left out. Each difference is written to
`harness/engines/target/differential-report.txt`, with its seed, step, query and rows. Queries run between the steps and never during one;
`AgreementLongIT` and `torture` cover that. [The journal](../decisions/the-differential-test.md) has the design.

## An independent check of the listed promises

[`harness/promises`](../../harness/promises/README.md) and [`harness/rows`](../../harness/rows/README.md) run every node as a process, record what clients
send and get back under faults, and judge the record against [the list of 86 promises](../../harness/promises/PROMISES.md). These are all the runs
of one independent check. It was made while the fixes were landing, on one machine of 32 cores at a load of 50 to 130. Only seed 31201 was run twice, before and after a fix.

| Commit | Seeds | Calls | Faults | Seeds that failed, and the promises that they broke |
|---|---|--:|--:|---|
| 38ab646f | 31100-31107 | 511,357 | 246 | 31104: a damaged snapshot stopped a sound voter (27, 31). 31101: a client of replicas did not learn of new voters from their 503s (31). 31102: an old 401 was replayed (49). 31105: waits on replicas ended up to 6 s late (26). |
| 990c7206 | 31200-31204, 31210-31213 | 275,463 | 206 | 31200: a commit without a majority applied later (16). 31201: clients used another cluster on a dead voter's port (9, 13, 15, 23), and a cut through a pin promised too long (18). 31202: costly commits and idle connections ended voters (27). 31204: the leader's lost file stopped a follower (27), and no service behind a slow relay (31). |
| da95dbdd | 31220 | 61,044 | 24 | None. |
| dfe836bd | 31201, 31230 | 51,866 | 41 | 31201: only the cut through a pin (18). |
| 5cea6374 | 31240-31245 | 245,884 | 144 | 31242: the slow relay (31). 31243: a voter behind a thin link did not serve in 25 s (31). 31245: the commit without a majority (16). |
| 52f61288 | 31246, 31247 | 53,812 | 59 | None. They dealt the costly commits and the cut through a pin again. |

No run lost a saved commit, or got a wrong cut from its own cluster. Each failure has a known cause. Seed 31200 also raised a false alarm, since the check
expected `table@-1` to be refused; it no longer sends that. At 5cea6374, damaged and lost snapshots, idle connections and changes of voters passed.

| Commit | Seed of `harness/rows` | Stores | Rows acknowledged | Corrections saved | Answers | Faults | Violations |
|---|---|---|--:|--:|--:|--:|--:|
| da95dbdd | 31300 | local | 40,050 | 4,348 | 827 | 60 | 0 |
| de157b60 | 31301 | local | 30,735 | 3,181 | 958 | 57 | 0 |
| 23c035d0 | 31302 | Kafka and PostgreSQL | 29,038 | 2,362 | 599 | 44 | 0 |

**Left unchecked:** promises 39, 43, 54-57, 60-67, 72, 78, 81 and 84-86. **Only in part:** 18 (a retention of seconds), 24 (no id was 15 minutes old), 44 (only that
`overloaded` has no effect), 45 (no renewals), 46 (only `ingest` and `correct`), 47 and 48 (some routes), 53 (only the refusal), 58 (no power cuts), 75 (only sound tables), 77 and 83 (only versions).

### The repeat at 70220a86

A second independent check ran both on new seeds, each once, five at a time on the same machine at a load of 50 to 90. **Promises 16, 31 and 49 were broken**,
each in the manner of [a known issue](../../docs/known-issues.md). No run lost a saved commit or a row, or gave a wrong cut or row. It says nothing of later commits.

| Seed of `harness/promises` | Run | Calls | Faults | Broken promises |
|---|---|--:|--:|---|
| 84511 | hostile requests | 44,775 | 16 | **16**, once: a commit that was sent and answered 503 without a majority applied later (D12). |
| 84512 | copies of snapshots | 30,226 | 22 | **31**: no service for 45 s after two voters restarted behind a slow relay (D8). The relay had withdrawn for its slow disk. That ended the run. |
| 84513 | secured, with a backup | 54,833 | 26 | **49**, twice: a Java client gave 401 for a valid key, while nodes accepted it over HTTP. This looks like the old 401 of seed 31102 (part of E21), but was not traced. |
| 84503 | five voters in zones | 140,369 | 43 | None. A time limit stopped the run after its load, and its saved history was then judged. |
| 84504 | a sole voter | 8,382 | 6 | None. |
| 84505 | disks and power cuts | 76,332 | 63 | None. |
| 84507 | losses as voters change | 23,711 | 4 | None. |

| Seed of `harness/rows` | Stores | Rows acknowledged | Corrections saved | Answers | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|
| 84520 | local | 40,265 | 3,134 | 974 | 52 | 0 |
| 84521 | Kafka and PostgreSQL | 15,215 | 2,265 | 483 | 45 | 0 |

Both runs of the rows reported all 13 planted errors. Not counted: seeds 84500 to 84502, which a mistake in the set-up stopped before any fault,
and a clean rehearsal of the rows at b8078426, with seed 84590.

**Left unchecked:** promises 39, 43, 44, 54-57, 60-67, 72, 78, 81 and 84-86. Those listed above as checked in part were so again, and 31 was given 45 s and not 90 in seeds 84507 and 84512.
The runs were short, and did not deal `thin_link` (D10), `lost_snapshot_file`, `replace_dead` or a flood. The scripts of the known issues were not run:
the promises that those break are still broken, whether or not a run here met them.

### The repeat at 6d85aa7b, with staged trials

A third independent check ran both on new seeds, each once, at a load of 40 to 160. It added [`harness/trials`](../../harness/trials/README.md) for the promises that
were left unchecked. **Promises 16, 31, 43, 49 and 65 were broken.** All but 65 are [known issues](../../docs/known-issues.md). No run lost a saved commit,
or gave a wrong cut or row. It says nothing of later commits.

| Seed of `harness/promises` | Run | Calls | Faults | Broken promises |
|---|---|--:|--:|---|
| 92601 | three voters, all faults | 86,599 | 70 | **31**, 107 calls in one stretch: a Java client that was given only the replicas did not find the new voters, as in seed 31101 (E21). Other clients were served meanwhile. |
| 92602 | secured, with a backup | 45,378 | 39 | **49**, once: a Java client gave 403 after the grant was saved. It had kept the refusal of a stream that it had opened ahead of need (E21). |
| 92608 | hostile requests | 45,592 | 28 | **16**, once: a commit without a majority applied later (D12). |
| 92611 | thin links, lost files and relays | 34,885 | 17 | **31**: no service for 90 s behind a slow relay, in the manner of D8. The load was over 110. That ended the run. |
| 92609, 92604 | copies of snapshots; bit rot | 92,443 | 62 | None. |
| 92605, 92614 | five voters in zones; four, secured | 121,154 | 104 | None. |
| 92606, 92600 | disks and power cuts; losses as voters change | 97,470 | 64 | None. |
| 92607 | a flood | 21,227 | 35 | None. |
| 92603, 92610 | long elections; a sole voter | 33,161 | 27 | **Cannot tell.** No violation, but in 40 s no hand-off from rows to files was saved. |
| 92612, 92613 | the same two, for longer | 101,870 | 84 | None. |

| Seed of `harness/rows` | Stores | Rows acknowledged | Corrections saved | Answers | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|
| 92620 | local | 33,525 | 3,627 | 592 | 64 | 0 |
| 92621 | Kafka and PostgreSQL | 34,142 | 3,018 | 629 | 72 | 0 |

Both reported all 13 planted errors. The trials ran in full with seed 92635, and made 6,784 calls and 751 checks under 281 faults.

| Promises | The trials found |
|---|---|
| 39, 44, 54-57, 60-64, 66, 67, 72, 78, 81, 84-86 | No violation. |
| 43 | **Broken** for both clients if they are given only the replica (E21). Given the voters too, they got the cut. |
| 49 | **Broken** for 10 of 12 Java clients that had opened a second stream while they had no grant, and for none of the 4 controls (E21). |
| 65 | **Broken.** With a trigger that drops inserts into `revisions`, an ingest succeeded, and the lane then failed every scan. Seed 92636 repeated it. A staging read back its rows, and not its revision. |

Seeds 92630 to 92633 were rehearsals, with mistakes in the trials themselves. In one of them, on `-XX:+UseSerialGC` and a heap of 256 MiB, a reader that did not read its replies
got another principal's commit refused once as `overloaded`, which is against 56. Two runs on the launcher's own collector did not repeat it.

**Left unchecked:** none in full. **Only in part:** 44 (not the priority of consensus), 55 (no foreign certificate dialled in), 56 (no hostile writer),
61 (no compaction and no unclean election), and 18, 24, 45 to 48, 58, 75, 77 and 83 as above. No run used S3. The trials are a few cases of each promise, and miss most of the known issues,
whose scripts were not run: the promises that those break are still broken.

### The repeat at d54b647f

A fourth independent check ran all three on new seeds, at a load of 90 to 180, and staged two cases of its own. **One of those lost a saved commit.** It says nothing of later commits.

| Checker | Seeds | Work | Faults | Violations |
|---|---|---|--:|---|
| `harness/promises`, 14 runs | 130100-130110, 130201-130203 | 1,093,488 calls | 725 | **31**, once, behind a thin link (D10) |
| `harness/rows`, on local stores and on Kafka and PostgreSQL | 952033, 900743 | 88,410 rows | 187 | None. All 26 planted errors were reported. |
| `harness/trials` | 417777, 266559 | 792 checks | 300 | **43**, three times (E21) |
| A removed voter's name is used again while its process still runs | | two scripts | | **1, 2, 10, 11, 16, 29, 35 and 40**: a lost commit, and stale cuts |
| The scripts of D9, D10, D12 to D15, E21 and E22 | | | | **16, 26, 31, 35, 41, 43 and 45** |

Tests of the stores and the operator's tools also broke **7, 58, 59, 61, 64, 65, 67, 76 and 77** at that commit. [The journal](../README.md) has the fixes.

**Left unchecked:** S3, Spark, Trino, `--parquet`, a store's power cut, and the exit codes 4 and 5. The scripts of the other known issues were not run.

### The repeat at 46dbc61e

A fifth independent check ran all three on new seeds, at a load of 60 to 160, and staged cases of its own. It says nothing of later commits.

| Checker | Seeds | Work | Faults | Violations |
|---|---|---|--:|---|
| `harness/promises`, 11 runs and one with four voters | 771300-771310 for the eleven | 789,108 calls | 463 | None |
| `harness/rows`, on local stores and on Kafka and PostgreSQL | 771321, 771322 | 106,215 rows | 186 | None. All 26 planted errors were reported. |
| `harness/trials` | 771323 | 773 checks | 282 | None |
| The checker as it was at `bcf4b43d`, 8 runs | 771340-771347 | 558,141 calls | 297 | It failed. One run restores without `--grants`, which is now required, and one saved no hand-off from rows to files, for a reason that we did not find. |
| Staged cases | | four scripts | | **31, 35 and 41** (a late removal of a voter, now fixed), **45** (N154 and E48, now fixed) and **34** (D18, now fixed) |

Tests with a tenant's key also broke **27, 56, 71 and 72** at that commit, and tests of the operator's tools broke **67** and the runbook's word on salvages. C24 remains of those.

**Left unchecked:** S3, Spark, Trino and Flink under faults, real power cuts, steps of the clock and lost packets. 44, 46, 55, 56, 58, 61, 75, 77, 80 and 86 were checked in part.

The authors ran `harness/promises` again at `933c0baf`, which has all of the later changes to the nodes: seeds 781300-781310, 696,299 calls and 392 faults. Ten runs passed. The secured one **failed** by promise 36:
one write got a 503 within a second of another node's SIGTERM. That write raced with the removal of its own key, and the 503 was the one that says to send it again, which is not what 36 forbids. The judge has not been changed, and that seed was not repeated.
At `d643db5f`, all eleven passed (791300-791310, 688,265 calls and 410 faults), and so did `harness/rows` on local stores (791321, 93 faults).
Both commits had [a fix that was then undone, and later mended and restored](../bugs/catalog/a-leader-that-went-wrong-served-until-the-next-comparison.md).
At `a7efe61f`, without it, seeds 801300-801310 made 854,810 calls under 379 faults, and broke no promise. Ten runs passed. `leaderless` was **incomplete**, since its row movers made only six hand-offs, and none was saved.

Torture's scenarios that no test runs were run once each, and broke no promise: `restore` (seed 4761), `pin` (4732) and `pin-without-majority` (4733) at `46dbc61e`, and `outage` (4801) at `eefe0c5f`.
`schema-storm` (4801) failed there by [a fault of its own](../bugs/catalog/the-schema-storm-could-not-know-a-salt.md), and passed once that was mended. All 17 planted bugs were reported at `46dbc61e`.

### The repeat at 2d9fe125

A sixth independent check ran all three on new seeds, and also the scripts of the known issues. It says nothing of later commits. Its records were lost with its machine, and only these totals remain.

| Checker | Seeds | Work | Faults | Violations |
|---|---|---|--:|---|
| `harness/promises`, 12 runs | 881100-881110, 881601 | 730,254 calls | 464 | None |
| `harness/promises` again at `f992dd21`, 11 runs | 881800-881810 | 661,233 calls | 371 | None |
| `harness/rows`, on local stores | 881301 | | 88 | None |
| `harness/rows`, on Kafka and PostgreSQL | 881302 | | 90 | None, but **the run failed**: its judge missed one planted error, a correction that was applied by half. |
| `harness/trials` | 500805 | | 284 | None |
| The checker as it was at `bcf4b43d`, 8 runs | | | | Seven passed. The secured one **failed**, since it restores without `--grants`, which is now required. |
| Staged cases and the scripts of the known issues | | | | **19 of the 86 promises were broken.** Its own new finds broke 5, 6, 35, 46, 62 and 71, and have been fixed. |

The differential test passed at that commit on the new seed 147663.

### The repeat at f89cfc8f and 31de744e

A seventh independent check ran on new seeds, at a load of 35 to 180. It added faults of single connections, late hashes, failed hand-overs and far links, and a second judge that shares no code with the first.

| Commit | Checker | Seeds | Work | Faults | Violations |
|---|---|---|---|--:|---|
| `f89cfc8f` | `harness/promises`, 11 runs | 974100-974110 | 389,908 calls | 305 | None |
| `31de744e` | the same | 974800-974810 | 543,171 calls | 392 | None |
| both | the further faults, 6 runs | 974401-974405, 974407 | 395,887 calls | 296 | **31**, in 974402 (N183, now fixed) |
| `f89cfc8f` | `harness/rows`, on local stores and on Kafka and PostgreSQL | 974201, 974202 | 60,353 rows | 178 | None |
| `31de744e` | `harness/rows`, on local stores | 974203 | 21,180 rows | 32 | None |
| `f89cfc8f` | `harness/trials` | 974301 | 770 checks | 302 | None |
| `31de744e` | A backup of the build before | | | | **82** (N184, now fixed) |
| `f89cfc8f` | The 17 scripts of the known issues | | | | **6, 7, 24, 31, 45, 62, 63, 68, 71, 72, 76 and 80** |

Of 62 scripts of the earlier bugs, 59 were correct and none showed its bug. One is now over the catalog's budget, one ends in D13, and one has an outdated set-up.
Tests of the clients and the operator's tools also broke **72** and **76**, and the runbook's word on salvages. [The journal](../README.md) has the fixes.

**Left unchecked:** S3, Spark, Trino and Flink under faults, real power cuts, lost packets and `--parquet`. 44, 45, 55, 56, 58, 61, 75, 77, 80, 83 and 86 were checked in part.

At `352beec0`, torture's `pin` and `pin-without-majority` (seed 6101) broke no promise, and all 17 planted bugs were reported.

### The last check, at 1eb8e65e

| Checker | Seeds | Work | Faults | Violations |
|---|---|---|--:|---|
| `harness/promises`, 11 runs | 9471100-9471110 | 448,072 calls | 324 | **31**, once, in 9471101 ([N251](../bugs/catalog/calls-did-not-outlast-a-fault.md), now fixed) |
| `harness/rows`, on local stores and on Kafka and PostgreSQL | 947121, 947122 | 52,191 rows | 174 | None. All 26 planted errors were reported. |
| Staged restores | | | | **Doubled rows** (N250), and stopped writers (N252, which is open) |

One later commit changed the code, to fix N250. No check ran on it.

**Left unchecked:** S3, Spark, Trino, Flink, real power cuts, lost packets, `--parquet`, long pins and `harness/trials`.

## Other checks

- **The gate, in simulation.** `server/…/simulation` (`server/src/test/java/io/fedcat/server/simulation`) puts a small Raft
  around the real gate, recovery and read rounds. Every build makes seeded walks with kills, power losses, old and empty disks
  and changes of the voters. It has no snapshots and no pre-votes. [The journal](../decisions/testing-the-gate.md) has more.
- **Syncs.** `SyncsLongIT` runs voters under strace. With slow syncs on a majority, no commit may be saved sooner than they take.
  A voter that fills an empty disk must sync every file before it renames it, and every file and directory that it keeps.
- **Fuzzing.** `harness/fuzz` has Jazzer targets for HTTP, the call stream, the peer port, Raft messages,
  the state machine and snapshots. Every build replays their seeds. It also checks, with hostile texts and damaged binary requests, that whatever is accepted
  comes back the same from the log, a snapshot, a backup and a cut. And `harness/fuzz/run 5m` looks for more.

## Bugs found by the independent reviews

Independent reviews of commit `4b3ba48` and of later work found these bugs. Each is fixed, and has a regression test.

One review listed the promises of these documents, recorded what clients sent and received while nodes failed under load, and checked the record against each promise.
At `76330467` it made 37 runs on one machine, with 2,251 faults and 3.9 million calls, and 41 power cuts on VMs. It found no wrong answer, and one stall in the copying of a snapshot.
A repeat at `b225de25` found a second such stall, which was fixed. Repeats at `2c3dcaa5` (8 runs) and at `bc61431e` (6 runs, 792 faults) passed. The check does not cover binary cuts, security, backups or the rows of the stores,
and the power cuts were not repeated after the last fixes.

A second such review made its own list and its own checker, after read replicas became caches and the client began to overlap requests. It drove three voters and three replicas through the Java client and through HTTP, with and without security.
Its runs at `5895d78`, `1fa2eab` and `8ed43cd`, which has the last change to the nodes and the client, made 960,000 calls under 131 faults, and found no wrong answer. It found that a replica refuses a cut that is too large for its cache, which
[the promises](../../docs/promises.md#10-read-replicas) now say. Its load was only about 1,100 calls a second. It did not cover timing, power loss, damaged disks, changes of voters, backups, the stores, SQL or the Iceberg REST front.
At `4d8bbde`, five torture runs with new seeds dealt 285 faults and found no violation. They included replicas, zones, five voters, real stores and the cache.

### Old disks and replication

| What went wrong | Regression test |
|---|---|
| A resumed copy of a snapshot threw an exception if the leader had since dropped one of its files, and that voter then refused every later snapshot. | `SnapshotDownloadTest` |
| A copy of a snapshot that was interrupted spent two seconds on each remaining file of history, and then began again. With another voter dead, nothing was served for 145 s. | `HistoryOnDiskIT.aCopyOfManyFiles…` |
| A voter that returned to a former host with an old disk was cleared by the witness left there. A saved commit was lost, and the cluster forked. | `OldDisksIT.aWitnessLeftOnAFormerHostDoesNotClearAnOldDisk`, `ChangingHostsTest`, `HostsLongIT` |
| Nodes with different catalogs served them under one version, and none noticed. | `DivergenceIT.aVoterAndAReplicaFromAnotherHistoryStop` |
| A leader with a different catalog halted a healthy follower with a tick. | `DivergenceIT.aLeaderThatDiffersStopsOnlyItselfAndNobodyServesUntilAMajorityShowsThat` |
| A kill between truncating the log and the next append blocked an intact majority. | `BeyondTheModelTest.aKillBetweenATruncationAndTheNextAppendDoesNotBlockAMajority` |
| A voter that rebooted while it was being removed could block every election. | `ChangingVotersTest.aLeaverWithTheLastEntryOnItsOwnDiskLetsTheOtherVoterWinAfterARebootToo` |

### Requests that stopped or slowed the catalog

| What went wrong | Regression test |
|---|---|
| Each slow query that waited for its turn kept its own old catalog, and 725 of them filled a heap of 2 GiB. | `HistoryOnDiskIT.aQueryThatWaitsForItsTurnHoldsNoOldCatalog` |
| A reader's flood of history queries filled the leader's heap with dead replies, which the queued queries had dragged into the old generation. Commits were refused, and elections followed. | `HostileReaderIT.repliesToQueuedQueriesDieYoung` |
| A 60 KB request in UTF-16 was logged in a form that no node could decode. The leader applied its own parsed copy; every other voter stopped, and again at each restart. | `EncodingsIT` |
| Whether JSON with colliding keys could be parsed depended on what the node had parsed before, so a leader could log what a follower rejects. | `HostileInputTest.namesThatCollideAreReadLikeAnyOthers` |
| Nothing could get a cluster past an entry that cannot be applied. | `UnappliableEntryIT` |
| Grants were checked only in the log, so a reader's forbidden writes used up the leader's memory allowance and stalled followers. | `ForbiddenFloodIT`, `RevocationIT.aFollowerThatLagsLetsInAWriteUnderAGrantThatWasJustSaved` |
| Readers' unfinished uploads could take the memory that writers' large requests need. | `ForbiddenFloodIT.uploadsThatAreNeverFinished` |
| A reader could put 50,000 requests about pins in the log each second, each of up to 4 MiB, and each new pin walked all the others. | `ForbiddenFloodIT.requestsAboutPins` |
| Invalid UTF-8 was silently replaced, and mapping keys were not checked. | `HostileInputTest` |
| Looking for a password in a location took quadratic time, on every node's apply thread. | `HostileInputTest.checkingALocationTakesTimeInProportionToItsLength` |
| A refusal that quoted half of a surrogate pair read differently on a retry. | `HostileInputTest.aMessageThatCutsACharacterInHalfSurvivesBeingStored` |
| One cut of many large tables, or many clients that did not read their replies, exhausted a node's heap. | `LargeRepliesIT` |
| Cuts that waited to be encoded kept their tables alive, in no budget. A reader who had a read replica evict and reload those tables exhausted its heap. | `ReplicaMemoryLongIT.cutsThatWait…`, `BinaryCutTest.waitingCutsShare…` |
| A read replica loaded tables before it checked the grants, and names without a table evicted real tables. One reader made the others' median cut up to 54 times as slow. | `ReplicaMemoryLongIT.aForbiddenCut…`, `TableCacheTest.namesWithoutATableEvictNoTable`, `MissesTest` |
| A reader chose request ids that collided in the index of outcomes. Within its quota of requests about pins, it kept every node's apply thread busy, and cuts failed. | `PackedMapTest.keysThatWereChosenToCollideCostNoMoreThanOthers` |
| 720 connections with long requests behind a long poll exhausted a heap of 1 GiB. | `HostileReaderIT.requestsThatWaitBehindALongPoll` |
| So did 12,000 idle connections that had each sent one long request line. Unfinished lines used up the direct memory. | `HostileReaderIT.longRequestLinesOnConnectionsThatStayOpen`, `HostileReaderIT.requestLinesThatNeverEnd` |
| One principal's cuts that were costly to encode, and ended in a short error, made a node refuse over 90% of everybody's cuts. While they waited they took most of the heap. | `HostileReaderIT.costlyCutsWithShortReplies`, `ReadQueueTest.aPrincipalWhoseReadsHoldAllTheMemoryIsRefusedAndAnotherIsNot` |
| One principal's costly cuts made the others' median wait up to 33 times as long. | `BinaryCutTest`, `FairSenderTest`, `ReadQueueTest.aCostlyReadLetsAnotherPrincipalPassBetweenItsStepsButNotItsOwnLaterReads` |
| A reader's requests about pins made the catalog forget the outcomes of other readers' within seconds. | `AccessTest.aReadersRequestsAboutPinsDoNotCrowdOutThoseOfAnotherReader` |
| 10 KB of short headers that never ended held 295 KB of heap, in no budget. Nor were connections themselves in any. | `HostileReaderIT.headersThatNeverEnd`, `HostileReaderIT.moreConnectionsThanTheHeapHasRoomFor` |
| A slow query whose client had left stayed in memory until its turn came. | `QueryPoolTest.aWithdrawnQueryEndsWithoutWaitingForItsTurn` |
| A reader's renewals of one pin made the catalog forget every outcome within ten seconds, so a writer's retry could not learn its own. | `AccessTest.aReadersRequestsAboutPinsDoNotCrowdOutTheOutcomeOfACommit` |
| The refusal `pin_exists` showed any reader the holder and version of another principal's pin. | `AccessTest.aRefusalDoesNotShowAnotherPrincipalsPin` |
| A web page could drop tables on a node without security that listened on loopback. | `BrowsersIT` |
| A damaged `identity.json` or snapshot description ended a node with status 1, and not with the 70 of a failed disk. | `FailedDisksIT.aNodeWithDamagedFilesStopsOrRepairsItself` |

### Hung disks and partial partitions

| What went wrong | Regression test |
|---|---|
| A leader whose disk hung stayed ready and stayed the leader. Once its queue was full, no commit was saved (9.2). | `StalledDisksIT.aLeaderWhoseDiskHangsIsReplacedWhetherIdleOrBusy` |
| A leader whose disk was very slow did the same. Nor could a slow disk take part in an election, since the candidate gave up first. | `StalledDisksIT.aVerySlowLeaderGivesWayButReturnsWhenTheMajorityNeedsIt` |
| When all disks took 2 s to sync, no client learnt any outcome, since each retry waited for the log again. | `StalledDisksIT.whenAllDisksAreSlowCommitsAreAcknowledgedAndTheLeaderStays` |
| Four retries of one schema change that waited for slow disks filled its table's backlog, and other commits got `overloaded`. | `StalledDisksIT.retriesOfARequestThatWaitsForTheDisksDoNotFillTheLeadersBacklog` |
| A node that had only paused answered `overloaded` to the reads that timed out meanwhile. | `ReadQueueTest.aReadThatAPauseHeldUpUntilItsTimeRanOutIsNotToldOfOverload` |
| A voter that was cut off only from the leader served no cut and no commit (9.2). | `PartialPartitionsIT` |

### Kafka topics

| What went wrong | Regression test |
|---|---|
| A detached source was taken for a former location of its successor of the same name, so the retention let a collector free lanes that the successor did not have yet. The catalog's simulation found this. | `LogSourceTest.aDetachedLogOfTheSameName…` |
| **Lost records.** The collector trimmed a topic unasked, and deleted records below the attach position that never moved. | `TopicChangesLongIT.trimmingIsAskedForAndSparesWhatTheTableNeverTook`, `LogStoreContract.aLaneWithRecordsThatTheTableNeverTookIsNotTrimmed` |
| **Lost rows.** A topic that was compacted after it was attached read as fewer rows, and movers handed those off. | `TopicChangesLongIT.compactionIsAnErrorEvenAfterItIsSwitchedOffAgain` |
| **Lost records.** A topic or directory that was created again gave other rows, hid new ones, and was trimmed by the old positions. | `TopicChangesLongIT.aTopicThatIsCreatedAgainIsAnErrorAndLosesNoRecord`, `LocalLogChangesIT.aDirectoryThatIsCreatedAgainIsAnErrorWithAWayOut` |
| **Wrong rows.** A log that was truncated and grew again showed other records at published positions. | `TopicChangesLongIT.anUncleanElectionIsAnErrorAlsoOnceTheLogHasGrownAgain`, `LocalLogChangesIT.aLaneThatIsPutBackIsAnErrorAlsoOnceItHasGrownAgain` |
| **Doubled rows.** Detaching a topic and attaching it again, the only way to change its location, showed its rows twice. | `LogSourceTest`, `TopicChangesLongIT.aTopicUnderAnotherBrokersNameIsTheSameTopic` |
| After somebody else had deleted records, queries failed and the source could not be detached. | `TopicChangesLongIT.recordsThatSomebodyElseDeletesAreAnError` |
| With several brokers, the first use of a topic could fail, because a broker did not know the new holds' topic yet. | `TopicChangesLongIT`, about one test in four |
| One record with a future timestamp stopped its lane without a message. | `TopicChangesLongIT.aRecordFromTheFutureDoesNotStopItsLane`, `DamagedLogTest.aFrameFromTheFutureCountsAsOld` |
| **Lost values.** After a rename or a remap, a log that was discarded and attached again read the column as null, and hand-offs made that permanent. | `LogSourceTest.aLogThatFollowsOneWhoseKeysWereNotTheColumnsNamesNeedsAMapping` |
| **Missing rows.** A table with fewer lanes than its local log never showed the other lanes' records, and `verify` was clean. | `LocalLogChangesIT.aTableGainsTheLanesThatAnotherProducerAddsToItsLog` |
| **Lost rows.** `backup check` overlooked a partition that was added and trimmed after the backup, and the collector then deleted the only copy of its rows. | `StoreCheckTest.aTableStaysInQuarantineIfALaneThatItsLogGainedAfterTheBackupHasBeenTrimmed` |

### File stores and attached tables

| What went wrong | Regression test |
|---|---|
| **Lost rows.** fedcat wrote inside an attached table's location, and the owner's `remove_orphan_files` deleted its files. | `AttachedTableIT.fedcatWritesNothingWhereTheOwnerRemovesOrphans`, `OwnerMaintenanceLongIT` |
| **Lost rows.** Two catalogs at one location gave their tables the same ids, and deleted each other's files, rows and holds. | The tests named `anotherCatalog…` in the three store contracts, `FoundingIT.aClusterThatIsFoundedAgainFromTheSameConfigurationHasAnotherCatalogId` |
| An attached table whose column names did not match read as nulls, and could not be detached. | `AttachedTableTest.aColumnIsNeverNullBecauseOfATypo`, `FileStoreTest.anAttachedTableTakesNoRowsAndSoCanBeReplacedOrDetached` |
| The owner's `write.metadata.delete-after-commit.enabled` broke an attachment. | `AttachedTableIT.theOwnerMayDeleteOldMetadataFilesAfterEachCommit` |
| Once the owner expired the attached snapshot, every query failed, and there was no way out. | `AttachedTableIT.afterTheOwnerExpiresTheSnapshotTheAttachmentMovesOnOrIsDetached` |
| A column that was remapped to an attached field of another type was cast: 2.75 read as 3, and `"007"` as 7. | `AttachedTableTest.aColumnThatIsRemappedToAFieldOfAnotherTypeFailsTheScan`, `AttachedTableIT.aColumnThatIsRemappedToAFieldOfAnotherTypeFailsQueriesThatOnlySelectIt` |
| `table relocate` accepted a file store whose data files had been moved away, and an empty place for a row store that showed no rows. | `LocalLogChangesIT.aFileStoreIsNotRelocatedAwayFromItsDataFiles`, `aRowStoreThatShowsNoRowsIsNotRelocatedAwayFromItsLanes` |

### Row stores

| What went wrong | Regression test |
|---|---|
| After a failover to a standby whose last write was an abandoned staging, a refused deletion showed and a saved correction was gone, with no error. | `StandbyLongIT`, `LostWritesIT.anOldCopyWhoseLastWriteWasAbandonedFailsEveryUseUntilItIsSalvaged` |
| With `extra_float_digits = 0`, doubles that passed through PostgreSQL changed for good. | `HostilePostgresLongIT.keepsEveryValueOfEveryType` |
| Writes were confirmed by a server with `fsync` off, and by unlogged tables. | `HostilePostgresLongIT.aServerThatDoesNotSyncTakesNoWritesUnlessTheOperatorVouches`, `anUnloggedTableTakesNoWritesButCanBeRead` |
| A row-level security policy hid rows, and a trigger changed values, with no error. | `HostilePostgresLongIT.aPolicyThatHidesRowsIsAnError`, `aTriggerThatChangesValuesFailsTheStagingAndNotTheReader` |
| A double that was remapped onto a PostgreSQL field of whole numbers was rounded. | `HostilePostgresLongIT.aDoubleIsNotRoundedIntoAFieldOfWholeNumbers` |
| Rows that another program deleted or updated, and flipped bits in SQLite, gave wrong answers. | `SqlStoreContract.aScanOfRowsThatAnotherProgramChangedFails`, `SqliteContractTest.noFlippedBitGivesOtherRows` |
| An ingest that failed halfway doubled rows when it was repeated. | `ResumableIngestIT`, `KilledIngestLongIT` |
| **Lost rows.** A repeated ingest skipped rows that a salvage, a restore or a discard had taken from the table since, and reported them as ingested. | `ResumableIngestIT.rowsThatASalvageGaveUpAreNotTakenForWritten`, and the two other tests named `rowsThat…` |
| **Doubled rows.** A repeated ingest did not recognise its records in a log after a column was remapped. | `ResumableIngestIT.aBatchIsFoundAlthoughItsRecordsReadDifferently` |
| **Doubled rows.** An ingest that failed only to write its output forgot its checkpoint, so repeating it doubled every row. | `SilentMistakesIT.anIngestThatFailedOnlyToReportItsSuccessDoublesNoRowWhenItIsRepeated` |

### Values and query output

| What went wrong | Regression test |
|---|---|
| After a float was widened to a double, the same value read as 0.1 in the log and as 0.10000000149 once it had moved. | `ColumnsIT.aFloatKeepsItsValueInEveryStoreWhenItIsWidened`, `AgreementLongIT.aWidenedFloatReadsTheSameInTheLogAndInFiles` |
| `fedcat sql` printed timestamps an hour off near a change of the clocks. | `ForeignDefaultsIT`, `ShellEnvironmentIT.noResultDependsOnTheTimeZoneOrTheLocale` |
| A locale with other digits than ASCII's put them into SQL and file names. | `ForeignDefaultsIT.everyHourOfAYearReadsTheSameInEveryStore` |
| A command whose output met a full disk or a closed pipe exited with 0. | `ShellEnvironmentIT.outputThatCannotBeWrittenFailsTheCommand` |
| A worker under `--once` exited with 0 after its last commit was refused. | `SilentMistakesIT.aMoverThatWasRefusedDoesNotExitWithZero` |
| Without a locale, arguments beyond ASCII were garbled, and then matched or saved. | `ShellEnvironmentIT.argumentsAndFileNamesAreUtf8WithoutAWorkingLocale`, `textThatCannotBeDecodedIsRefused` |
| Invalid UTF-8 in a record or an input file became other characters. | `JsonRecordsTest.refusesBytesThatAreNotUtf8`, `InputFormatTest.inputThatIsNotUtf8IsAnError`, `AvroValuesTest` |
| A column that was mapped to a nested field, or to a name that a row store cannot have, read as null. | `JsonRecordsTest.aFieldWithDotsIsAKeyOfThatNameOrElseAPath`, `SchemaChangeTest.aRowStoreCannotBeMappedToWhatIsNoColumnOfItsOwn` |
| Ingest lost the sign of `-0.0`. `"5d"` was a double, a malformed UUID became another, and the second of two equal keys won. | `RoundTripTest`, `StrictTextTest`, `JsonRecordsTest.refusesRatherThanChanges` |
| An Avro double became another decimal on JDK 17 than on later JDKs. | `ValuesTest.aDoubleBecomesTheSameDecimalOnEveryJdk` |
| After `x` was renamed and a new `x` added, nothing said that the key `x` still fed the old column. | `SilentMistakesIT.aColumnWhoseNameIsTheKeyOfAnotherColumnIsWarnedOf` |
| A file's timestamp without a zone, under a `timestamptz` column, was read and compacted in the process's time zone. | `TimeZoneIT` |
| `fedcat sql` read logs and row stores on one thread, unless the query sorted or grouped. | `StreamingIT.aFilterWithoutAnOrderReadsLanesOnSeveralThreads` |

### Differences between stores and engines

[The differential test](#the-same-answers-everywhere) has found none that the tables above do not list. It did find a
[quirk of Trino's own](../../docs/trino.md#types).

## The bugs

These are the bugs found in the running system so far, and all are fixed. "Review" means an independent one. We left
open some [cases of old disks](../decisions/old-disks.md#what-it-does-not-cover).

### In the catalog

| What happened | Found by | Fixed in | Regression test |
|---|---|---|---|
| **A stale cut.** A read confirmed by equal logs ran ahead of the leader, so the next one went back. | the benchmark, review | c727ee7 | `ReadRoundsTest.theLeaderDoesNotGoBackOnWhatItsFollowersServedWithoutIt` |
| **A stale cut.** A founder, rebooted with its disk from when it was alone, elected itself. | acceptance | ebd1095 | `OldDisksAndVotersIT.aFounderWithADiskFromWhenItWasAloneDoesNotServeAlone` |
| **A lost commit.** A disk that went back while the voters changed could help to elect a leader without it. | the simulation | f76c431 | `ChangingVotersTest` |
| **A stale cut.** After a hand-over that failed, the leader confirmed less than a follower had served. | review | ecf5652 | `FailedHandOverTest` |
| **Lost rows.** A hand-off could name rows that were published after the revision that it copied. | reading | 3c77561 | `CorrectionTest.aHandOffCannotTakeRowsThatWerePublishedAfterItsRevision` |
| A node that had loaded a snapshot wrote other bytes than the rest for a wide table's history. | review | d8c9c98 | `CatalogSnapshotTest.aRestoredCatalogWritesTheSameHistoryOfAWideTable` |
| A late refusal that crossed a snapshot left a follower unfed for good. | acceptance | f76c431 | `CatchingUpTest.aLateRefusalThatCrossesASnapshotDoesNotStallTheFollower` |
| The Java client never recovered from an outage longer than its timeout. | the benchmark | f24ab71 | `ClientFailoverIT.cutsResumeAfterAnOutageThatOutlastedTheTimeout` |
| A flipped bit in a snapshot's description changed a node's list of voters, unnoticed (9.5). | `torture` | d46693d | `SnapshotStoreTest.noFlippedBitChangesWhatANodeBelievesOfASnapshot` |
| A new leader took a dead voter for live, and so removed a live one, which left no majority (9.6). | `VotersIT`, once | 15d8a01 | `VotersIT.aLeaderThatHasJustTakenOverDoesNotCountADeadVoterAsLive` |
| **A wrong answer.** A restored voter whose snapshot became unreadable before its first start began with an empty catalog. | review | 49ccbf9 | `RestoringTest` |
| A restore revived access keys that had been revoked, and did not say so. | review | 49ccbf9 | `SecurityCommandsIT.aRestoreRevivesKeysOnlyIfItIsToldTo` |
| A flipped bit in `identity.json` changed the voters of a node whose log was still empty, unnoticed (9.5). | review | 93104e1 | `DataDirectoryTest` |
| The Java client's wait for a change failed if its node was stopped after the client's timeout had passed (9.7). | review | 657d88c | `RollingRestartIT.aWaitForAChangeThatHasOutlastedTheClientsTimeoutEndsOnAnotherNode` |
| A voter could confirm a snapshot that ended on a change of the voters before any other would. Its read replica would have halted on moving to another. No run showed it. | review | 37c99f5, 12d1abd | `ReadBarrierTest.aSnapshotBeyondTheConfirmedEntryIsNotServedEither` |
| After an outage, [all waited for the replay](../decisions/restarting.md) of a restarted voter that had won the election. | the benchmark | 7833f87 | `ReplayingLeaderTest` |
| With five or seven voters, a read replica could go round those that it did not reach for ever. | reading | 7c98c1e | `NodeDirectoryTest`, `UpstreamSelectorTest` |
| Snapshots were sent at 6 MB a second, because the Raft library grew a buffer by 1 KiB at a time. | the benchmark | 440a918 | `SnapshotBufferTest` |
| A lone voter logged an error about its term at each start, though nothing was wrong. | running it | d97247d | `LocalClusterIT.signalsReachTheJvmUnderAPrefixThatStaysItsParent` |
| A leader that was killed just after its election was replaced only after 12 s. | `ElectionsIT`, once | 0510eed | `LeaderFailureDetectorTest.aLeaderThatDiesBeforeItsFirstLookIsNotWaitedFor` |
| A follower that was over 100 ms ahead of its leader's applying served no cuts. | review | 7f4dfa6 | `ReadBarrierTest.aNodeThatIsWellAheadOfItsLeaderGoesOnServing` |
| A float that became a double did not refuse a fold in flight, which would have rounded values. | the row-by-row model | c99e238 | `SchemaChangeTest.aFloatThatBecomesADoubleRefusesCopiesMadeAsFloats` |
| A row store, attached under a detached one's name, would stage over pinned rows. | reading | 25b9f30 | `BadInputTest.aRowStoreUnderTheNameOfADetachedOne` |
| Reads confirmed by equal logs could hold off elections for ever. | review | c727ee7 | `LeaderlessReadsTest` |
| A voter whose term was above the leader's never rejoined. | review, acceptance | 9b8da2d | `CatchingUpTest.aVoterThatMayHaveVotedInALaterTermThanTheLeadersRejoins` |
| A voter was reported as added while its log was empty. Killing others then left no majority. | acceptance | d635c41 | `VotersIT.aLiveVoterIsReplacedUnderLoad`, which showed it only on a busy machine |
| Under load a follower installed over 200 snapshots in a row, and never caught up. | acceptance | 781845f | `CatchingUpTest.theLogAfterASnapshotIsKeptWhileAFollowerInstallsIt` |
| An entry that only an outsider held blocked every election after a power loss. | the simulation | fe6577c | `BeyondTheModelTest.anEntryThatOnlyAnOutsiderHoldsDoesNotBlockRecovery` |
| A voter that slept through a replacement would not elect the newcomer. | review | fa8a082 | `VotersIT.aVoterThatMissedAReplacementElectsTheNewcomer` |
| A removed or recovering voter went on forwarding writes. | acceptance | afe84a1 | `VotersIT.theLeaderAndThenAFollowerAreRemovedUnderLoad` |
| One commit of 1 MB ran every replica out of memory, and again at each restart. | acceptance | 100a6a7 | `CostlyInputIT.aCommitOfTheMostTablesWithTheMostLanes` |
| Many small commits could add up to the same. | acceptance | 330eb72 | `FullHeapIT` |
| A cut that named one large table 128 times ran a node out of memory. | acceptance | 81f934f | `CostlyInputIT.aCutThatNamesTheLargestTableAsOftenAsItMay` |
| A body that never ended was never answered. | acceptance | de692dd | `HostileBytesIT.aBrokenRequestGetsAClientErrorOrAClosedConnection` |
| Errors for bad JSON did not say what was expected, and named Java classes. | acceptance | 8defb4c | `JsonTest.badInputSaysWhatIsWrong` |
| On one core, the default garbage collector paused for longer than an election. | running it | 7b727f6 | `NodeOptionsTest`, of the choice of collector |
| A node's young generation grew to 2 GiB during an outage. | running it | b94192b | `NodeOptionsTest`, of the cap |
| The Java client sent a slow leader three copies of each write. | running it | 2cde971 | `WriteRoutingLongIT` |
| Late replies sent the Java client's writes back through a follower. | running it | 8b25348 | `WriteRoutingLongIT` |
| With a fixed old generation, a node ran out of memory below the limit at which it turns commits away. | acceptance | 545c583 | `FullHeapIT` |
| A voter that was leaving could block every election. | not recorded | f76c431 | `LeavingVoterTest` |
| [A flood of new connections](../decisions/overload.md) kept the nodes from saving any commit for seconds. So did too many reads on open ones. | the benchmark | c4b3097, 50941b4 | `CrowdIT.aFloodOfNewConnectionsIsToldWhenToComeBackAndOldOnesAreServed`, `ReadQueueTest` |
| A node took its own pause for overload, and refused the reads that had waited. | review | 2845c4e | `ReadQueueTest.aPauseInTheMiddleOfASliceIsNotOverload` |
| The Java client sent writes that had no time left, so claims were granted that nobody heard of. | the benchmark | d507976 | `BurstIT.claimsThatWaitOutTheirTimeInTheClientAreNotGrantedBehindItsBack` |
| A new voter that was silent for 300 ms, as a fresh JVM is, could not be added (9.6). | acceptance | 3ffce33 | `VotersIT.aNewcomerThatPausesForSeveralElectionTimeoutsIsStillAdded` |
| A backup from a node whose wall clock was ahead could not be restored until that time had come. | `torture` | 6cba3f4 | `BackupTest.aBackupFromANodeWhoseClockWasAheadCanBeRestored` |
| The Java client reported a lack of open files as `unauthenticated`. | the benchmark | 7ca8048, 7ec7cff | `SecretFilesTest` |
| A local cluster chose ports that the kernel also hands to outgoing connections, and then could not start. | `torture` | a37e5ee | `PortTest` |

### In the stores, workers and queries

| What happened | Fixed in | Regression test |
|---|---|---|
| **A table became unreadable (5.6).** It was dropped and created again while a mover copied. The mover staged the old table's columns in the new row store, the collector marked them as dropped, and a new column of such a name failed every scan. | 9421ed1 | `RecreatedTableIT` |
| **A pinned cut lost records (5.6).** A collector, frozen while its table was dropped and created again on the same log, trimmed what the new table read. | ef00861 | `StoppedCollectorIT.anOldRetentionSparesTheNextTableOfItsName` |
| **Live files were deleted.** A manifest that was cut short read as a shorter list, and the collector believed it. | 9ca2c44 | `IcebergStoreTest.theCollectorDeletesNothingWhileARetainedManifestIsCutShort` |
| **Ingest lost input.** A JSON array in the first line hid all later lines. CSV lost leading spaces, and the nulls of a single column. | 1bab821 | `InputFormatTest` |
| **Lost records.** A collector could miss a table that joined its log just then, and trim what it needed. | 1f17b69 | `HoldsTest.aTableThatJoinsAtAnyStepOfACollectorIsSparedOrTold` |
| **Lost files and records.** Freeing a detached source could take what the same store, attached again, still needed. | 438430e | `HorizonTest.aDepartedFileStoreTakesNoFileOfItsSuccessorAlong`, `StoppedCollectorIT.aLogThatWasAttachedTwiceIsStillHeldAfterOneOfThemHasDeparted` |
| **A wrong answer.** SQL did not notice a flipped bit in a data file. | ec330be | `DamagedFilesIT` |
| **A wrong answer.** A flipped bit in a manifest could make a query skip a file. | b90dfd7 | `IcebergStoreTest.aFlippedBitAmongAManifestsEntriesChangesNoListing` |
| **A wrong answer.** An attached Iceberg file that left its partition's column to the manifest read as null there. | b42996d | `AttachedTableTest.aFileThatLeavesItsPartitionsColumnToTheManifestIsRefused` |
| Ingest stored a number too large for a double as infinity. | c2d4c03 | `ValuesTest.onlyAnInfinityBecomesOne` |
| A flipped bit in a data file read as another value, and passed `verify`. | 211d1f1 | `IcebergStoreTest.aFlippedBitFailsTheScanAndIsNotCompactedAway` |
| A table that was created again under a relative location got the dropped table's rows. | 465218e | `CatalogCommandsIT.aTableThatIsCreatedAgainDoesNotGetTheOldOnesLogUnasked` |
| After a remap, a file's ranges could rule out a file that had matching rows. The first fix left no file with a range. | 0ef9560, 45bef24 | `FileStoreContract.aColumnThatIsMappedToAFieldOfAnotherTypeHasNoRange` |
| An attached field of a type that no column can have read as null. | 4ea123c | `AttachedTableTest.aFieldOfATypeThatNoColumnCanHaveIsRefusedRatherThanReadAsNull` |
| `ORDER BY` was lost in long results. | 310ab0b | `StreamingIT.aLongResultKeepsItsOrderOnManyThreads` |
| DuckDB's driver lost errors while it streamed. | 9ca7fac | `StreamingIT.aFailureAfterManyRowsIsNotTakenForTheEnd` |
| A failed ingest did not say that its rows were in the log, so a retry would double them. | 2c97979, e5021bb | `IngesterIT` |
| A process frozen while it opened a row store locked its successor out. | 4d636c4 | `LaneDatabaseTest.aProcessThatLocksOutEvenReadersIsLeftBehind` |
| Four writers of one log lane made each other lose, and managed 18 appends a second. | ac3a55a | `DamagedLogTest.aWriterThatCanSeeThatItHasLostWritesNothing` |
| Hand-offs could starve a large batch of corrections. | 7298631 | `CorrectorIT.handOffsDuringEveryTryDoNotStarveALargeBatch` |
| The demo left its directory behind when it was stopped. | 3ea1c9d | `DemoIT.stoppingItWhileAMoverIsFrozenLeavesNothingBehind` |

`torture` found only the first of these, by chance: seed 4 with 5 voters at 50ce777, where 48 scans of pinned cuts failed.
`recreate-under-frozen-mover` now holds a mover at that moment, and with it a run of 35 s found the bug again in the
unfixed code.
