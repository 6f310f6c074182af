# The core, at b23ec63d

Date: 2027-01-09. Area: testing. Status: past.

An independent test of 50 minutes, on four cores of a crowded machine, with the real Kafka, PostgreSQL, MinIO and Debezium.

## Under faults

Three runs had three voters and two pools each. The first added transactions, bad records, columns that come and go, and a deleted cache. The second added connections that are lost without a reset or cut in mid-reply.
The third was secured, with three tenants and a key for each pool. The checker caught all 38 errors that were planted in copies of the histories. None was planted for the checks of grants.

| In all | Number |
|---|---|
| Faults | 93 |
| Rows sent | 621,110 |
| Answers judged | 1,987, and 267 runs of `changes` |
| Cuts | 5,516 |
| Commands on another tenant's table, revoked grants | 254, 105 |

No row was lost, doubled or revived, no value was wrong, and no grant was exceeded.
Five times something had not resumed within the checker's 130 s: collectors, an inbox, an ingest and a statement. All had by the end of their run. Other tests shared the cores, so we took that for slowness, but it led to `outside/30`.

## What else held

- Random commits on catalogs of levels 11, 12 and 13, through a rolling upgrade, `cluster upgrade`, snapshots and restarts: 10,498 were saved. No voter halted, and all gave the same cuts, counts and histories.
- 25 random histories of two logs that share names and return, across an upgrade, had the right rows.
- Dead files of origins that were lost, emptied or damaged, or whose twin was lost: queries, the front, `changes`, salvage and relocation. Exports after a restore were right too.
- Cached files of both releases, of a topic with aborted transactions, tombstones and 753 bad records, across an upgrade, a widening and a hand-off.
- 44 commands under each of six sets of grants ended as under 30b91500, but for `purge`'s code 6.
- A `pool` key followed REST tables through changes of either schema and of the owner's location.
- A tenant's detached logs met the same budget before and after a restart, a neighbour went on, and drops freed it.
- 1,484 statements of five clients beside a keyed table's busy publisher and three more collectors. None failed, and no increment was lost.

## Finds

Each showed at least twice, and passes with its control. Those marked * pass on 30b91500.

| Id | What happens |
|---|---|
| keyed/38 * | A replay undoes a `DELETE` from before the upgrade, and one of this release at level 13. |
| keyed/39 * | A snapshot mends no row that was completed before the upgrade. |
| outside/31 * | A followed table's busy owner starves a screening publisher. |
| keyed/53 | A pool keeps deletes that were forgotten, and drops new records. |
| keyed/37 | A damaged file of graves stops a table despite its twin. |
| outside/30 | A followed table's busy owner stops the trimming of its log. |
| core/30 | `verify` reports a gap in a log that returned under a new name. |
| core/31 | A table with graves from before the upgrade cannot be keyed again. |

## Leads

- A load and an `INSERT` starved once as in `outside/31`.
- `verify` also reported false gaps from position 0 of a returned log. Those histories were not reduced.
- Of 500 rounds of collectors that ran side by side, four failed. The two that we looked at missed a manifest, probably one that another had freed. In one run a pool logged such failures too. The race of c02a304c was not forced.
- `purge --wait` twice ended as stuck under load after faults.
- A warehouse with a slash must be written with `%2F` in a list of locations. Only the refusal says so.
- Nothing writes a lost twin again, or reports it.
- Hung reads were tried only through hung links, and with the two earlier cases of a hung dead file, which pass.
