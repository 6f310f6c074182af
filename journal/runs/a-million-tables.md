# A million tables: the state machine's runs

Date: 2027-01-08. Area: catalog. Status: past.

See [cheaper commits](../decisions/cheaper-commits.md) and [packed tables](../decisions/packed-tables.md) for the designs.

## Chores

`FleetChores DIR 1000000`: a million tables and 1.2 million claims, on four cores of a busy host. One run each, in seconds of the working thread's processor.

| Chore | Before claims had parts | At `9280c0fe` | At `3e28f9b0`, by the review |
|---|--:|--:|--:|
| The first snapshot | 7.3 | 7.3 | 7.5 |
| Each later one | 1.9 to 2.4 | 1.2 to 1.6 | 7.5 |
| Its main file, in MB | 115 to 138 | 51 to 74 | 1,434 |
| A backup | 1.8 | 2.2 | |
| Listing all tables, in pages of 1,000 | 4.5 | 4.7 | |
| 10,000 retention queries that walk no history | | 0.22 | |
| 10,000 drops; 10,000 creations of one column | | 0.77; 0.49 | |
| Loading, by the clock | 12.6, of which 5.2 were pauses | 14.4 | 26 |
| Loading, in all threads' processor time | 39 | 34 | |

Through a real node of a645135f with the Estate's million, sharing four cores with its client and a build, once each: a start took 15.8 s, `fedcat table list` 24 s, and `backup create` 91 s for 1.7 GB.
That command holds the backup in one array, and then decodes and checks every table. A page of tables or of their health, the troubled tables and the metrics took 9 to 46 ms.

Reading the code found three more costs, all since removed. Engines listed every table in order to list the namespaces. A tenant's listing unpacked every table before asking whether it may be read.
A pool listed all its tables once a second, and again for each 128 claims. No pool has been run on a million tables.

## Commits

`FleetCost`, old and new side by side on those cores. `3e28f9b0` allows too few claims for more than 800,000 tables.

| Rounds of 500,000 commits | µs | kB | A renewal, µs |
|---|--:|--:|--:|
| `3e28f9b0`, 800,000 tables | 14.4 to 21.4 | 6.9 | 2.8 |
| `9280c0fe`, a million, from the fourth round on | 6.1 to 8.7 | 4.1 to 4.4 | 1.3 |
| Its first round, in which 100,000 packed tables become busy | 10.3 | 10.1 | |

## Restarts under the Estate, at `e2386067`

`bin/fedcat bench workloads/estate-restarts.json --backups --node-cores 4 --node-jvm-option=-Xmx12g`, and the same with 975,000 quiet tables, on a machine of 32 cores that ran nothing else. One run each.
The nodes were saturated before any fault, with a cut p99 of 500 ms and 12,000 to 25,000 commits a second, and cuts failed during the faults. Our time limit ended both runs before their reports. No answer was wrong until then.

| Seconds | 200,000 tables, on a contended host | A million |
|---|--:|--:|
| From a restart until the snapshot was loaded, by the logs | about 8 | about 8 |
| Until the voter served | 24.3 | 38.9 |
| Until an emptied voter was cleared | not reached | about 28 |
| The main file, in MB | 68 | 110 to 440 |

Heaps of 12 GiB held the million with the heap's guard and backups on. Making them, each with a claim and a publish, took 240 s.

## Restarts at `9280c0fe`

The same machine and command, with 200,000 tables, one run. The nodes saved 33,000 to 38,000 commits a second through both faults. No cut failed and no answer was wrong, but the cut p99 was 430 ms throughout.

| Seconds from its start | Found | Target |
|---|--:|--:|
| A killed voter has loaded its snapshot, by the logs | 3.6 | |
| It serves | **19.0** | 4, missed |
| An emptied voter has fetched and loaded 0.9 GB, and is cleared | 8 | |
| It serves | **26.0** | 15, missed |

Main files were 28 to 42 MB. A million tables were not run again.

**Catching up is now most of the wait.** We did not profile it. By arithmetic the voter starts some 300,000 commits behind, and applies about 56,000 a second while 36,000 more arrive.
That is 18 µs each, in a cold JVM whose port opens after two seconds to 6,000 clients. Try keeping them away until it has caught up, and a shorter rest between snapshots.

With `workloads/majority-restart.json`, cuts and commits were back 1.4 s after the restart, and with `majority-restart-crowd.json` 1.1 s. The target is 2.5. Each is one run of 42 s, side by side on 16 cores each, and the second was void, since its generator sent late.

`FleetCost` was to run on that machine too, but making a million tables took longer than the 100 s that we gave it. So it has only figures from a busy host.

## Faults

`fedcat torture --idle-tables N` found no violation: seed 1 with 60,000 tables and 13 faults before the layers, and seed 2 with 70,000 and 20 faults at `69309e79`. With 100,000 its heaps of 1 GiB refused the tables as `over_budget`, before any fault.
The promise checker passed with `--faults rot,copies` for 70 s, on its own small catalog.
