# All entries

`journal/index` writes this page.

## Decisions: catalog

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A Raft log of our own](decisions/log-store.md) | 2027-01-04 | decided |  |
| [A large state](decisions/a-large-state.md) | 2027-01-04 | decided |  |
| [Bursts of commits](decisions/bursts-of-commits.md) | 2027-01-04 | decided |  |
| [Flat memory](decisions/flat-memory.md) | 2027-01-04 | decided |  |
| [Holding entries back](decisions/holding-back.md) | 2027-01-04 | decided |  |
| [Old and empty disks](decisions/old-disks.md) | 2027-01-04 | decided |  |
| [One Raft group, not shards](decisions/one-group.md) | 2027-01-04 | decided |  |
| [Pins without writes](decisions/pins-without-writes.md) | 2027-01-04 | decided |  |
| [Quick elections](decisions/quick-elections.md) | 2027-01-04 | decided |  |
| [Read replicas](decisions/read-replicas.md) | 2027-01-04 | decided |  |
| [Restarting](decisions/restarting.md) | 2027-01-04 | decided |  |
| [Retry-safe ids in bounded memory](decisions/retry-safe-ids.md) | 2027-01-04 | decided |  |
| [SOFAJRaft, with our own transport](decisions/raft-library.md) | 2027-01-04 | decided |  |
| [Stopping a node](decisions/stopping-a-node.md) | 2027-01-04 | decided |  |
| [Tables as the bytes that they travel as](decisions/packed-tables.md) | 2027-01-04 | decided |  |
| [The read barrier](decisions/read-barrier.md) | 2027-01-04 | decided |  |
| [The speed of a commit](decisions/commit-speed.md) | 2027-01-04 | decided |  |
| [Watching a cluster without slowing it](decisions/watching-without-cost.md) | 2027-01-04 | decided |  |
| [Where the threads run](decisions/thread-placement.md) | 2027-01-04 | decided |  |
| [A cut in one round trip between zones](decisions/one-round-trip.md) | 2027-01-05 | decided |  |
| [A disk that hangs](decisions/stalled-disks.md) | 2027-01-05 | decided |  |
| [A memory budget for replies](decisions/reply-memory.md) | 2027-01-05 | decided |  |
| [A running hash of what was applied](decisions/running-hash.md) | 2027-01-05 | decided |  |
| [A voter that cannot reach the leader](decisions/partial-partitions.md) | 2027-01-05 | decided |  |
| [Admission control](decisions/admission.md) | 2027-01-05 | decided |  |
| [Applying only what the log holds](decisions/applying-only-the-log.md) | 2027-01-05 | decided |  |
| [Checking a write's grants where it enters](decisions/forbidden-writes.md) | 2027-01-05 | decided |  |
| [Founding and the witness on Kubernetes](decisions/kubernetes.md) | 2027-01-05 | decided |  |
| [Generational ZGC](decisions/generational-zgc.md) | 2027-01-05 | past |  |
| [History on disk](decisions/history-on-disk.md) | 2027-01-05 | decided |  |
| [Overload](decisions/overload.md) | 2027-01-05 | decided |  |
| [Retention updates](decisions/retention-updates.md) | 2027-01-05 | decided |  |
| [Short pauses](decisions/short-pauses.md) | 2027-01-05 | decided |  |
| [Thin replicas](decisions/thin-replicas.md) | 2027-01-05 | decided |  |
| [Throttling in the client](decisions/throttling.md) | 2027-01-05 | decided |  |
| [What a cut in JSON costs](decisions/json-cuts.md) | 2027-01-05 | decided |  |
| [What an added column costs](decisions/added-columns.md) | 2027-01-05 | decided |  |
| [Witnesses left on former hosts](decisions/former-hosts.md) | 2027-01-05 | decided |  |
| [Overload stops service, but harms no data](decisions/overload-stops-service-but-harms-no-data.md) | 2027-01-07 | decided |  |
| [A log's fields say how to read them](decisions/a-logs-fields.md) | 2027-01-08 | decided |  |
| [A new leader, and a follower that is behind](decisions/a-new-leader-and-a-slow-follower.md) | 2027-01-08 | in use |  |
| [A replicated format level](decisions/a-replicated-format-level.md) | 2027-01-08 | in use |  |
| [Applying a commit in a large catalog](decisions/cheaper-commits.md) | 2027-01-08 | in use |  |
| [Flat claims and bounds, and a quiet catch-up](decisions/flat-claims-and-bounds.md) | 2027-01-08 | in use |  |
| [Mixed pauses at a million tables](decisions/mixed-pauses-at-a-million-tables.md) | 2027-01-08 | open |  |
| [Quick restarts](decisions/quick-restarts.md) | 2027-01-08 | in use |  |
| [Readers and writers together](decisions/readers-and-writers-together.md) | 2027-01-08 | in use |  |
| [The laboratory ships apart](decisions/the-laboratory-ships-apart.md) | 2027-01-08 | in use |  |
| [The library's timers defer to the failure detector](decisions/election-timeouts.md) | 2027-01-08 | in use |  |
| [Types are a sealed tree, and columns are scalar](decisions/type-tree.md) | 2027-01-08 | in use |  |
| [What a cold cut costs](decisions/what-a-cold-cut-costs.md) | 2027-01-08 | in use |  |
| [Why a million writers stalled](decisions/a-million-writers.md) | 2027-01-08 | in use |  |
| [A slow leader hands over](decisions/a-slow-leader-hands-over.md) | 2027-01-09 | in use |  |
| [Origins name their author, and a name belongs to one log](decisions/authors-and-names.md) | 2027-01-09 | decided |  |
| [A field serves one column](decisions/a-field-serves-one-column.md) | 2027-01-10 | in use |  |
| [An inherited table's past is unknown](decisions/inherited-tables.md) | 2027-01-10 | in use |  |
| [G1 on JDK 25](decisions/g1-on-jdk-25.md) | 2027-01-10 | decided |  |
| [Paying for changed tables](decisions/paying-for-changed-tables.md) | 2027-01-10 | decided |  |
| [Thin readers](decisions/thin-readers.md) | 2027-01-10 | decided |  |

## Decisions: changing rows

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A busy table beside statements and bad records](decisions/busy-tables-with-dead-rows.md) | 2027-01-08 | in use |  |
| [A cut names its dead origins](decisions/dead-origins.md) | 2027-01-08 | in use |  |
| [A keyed table's publisher resolves its records](decisions/keyed-tables.md) | 2027-01-08 | in use |  |
| [Keyed tables in stock Trino, against Flink's upserts](decisions/keyed-tables-in-trino.md) | 2027-01-08 | in use |  |
| [Older engines get position deletes](decisions/deletes-for-older-engines.md) | 2027-01-08 | in use |  |
| [SQL scans masked files through local copies](decisions/live-copies.md) | 2027-01-08 | in use |  |
| [A delete names its row by its values](decisions/a-delete-names-its-row.md) | 2027-01-09 | in use |  |
| [One function decides which change of a key wins](decisions/which-change-of-a-key-wins.md) | 2027-01-09 | in use |  |
| [A default must be proved](decisions/a-default-must-be-proved.md) | 2027-01-10 | in use |  |
| [A doubt stops its lane](decisions/a-doubt-stops-its-lane.md) | 2027-01-10 | in use |  |
| [Each death is settled once](decisions/settled-deaths.md) | 2027-01-10 | in use |  |
| [Keying needs a whole log](decisions/keying-needs-a-whole-log.md) | 2027-01-10 | in use |  |

## Decisions: engines

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A query waits only for what is new](decisions/outlines-and-requests.md) | 2027-01-10 | in use |  |
| [Manifests are not laid out for stock engines to skip](decisions/manifests-are-not-partitioned.md) | 2027-01-10 | rejected |  |

## Decisions: queries

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A catalog for Spark](decisions/spark.md) | 2027-01-04 | decided |  |
| [A connector for Trino](decisions/trino.md) | 2027-01-04 | decided |  |
| [Forty terabytes of history](decisions/large-history.md) | 2027-01-04 | decided |  |
| [From the log to Parquet](decisions/writing-parquet.md) | 2027-01-04 | decided |  |
| [How a cut becomes SQL](decisions/sql-on-duckdb.md) | 2027-01-04 | decided |  |
| [What fedcat verify can prove](decisions/verifying-a-cut.md) | 2027-01-04 | decided |  |
| [A SQL server for other people's queries](decisions/sql-server.md) | 2027-01-05 | decided |  |
| [A float that is widened while its rows are in the log](decisions/widened-floats.md) | 2027-01-05 | decided |  |
| [A front that keeps up with the log](decisions/a-front-that-keeps-up.md) | 2027-01-05 | decided |  |
| [Decoding the log and the row store once](decisions/decode-once.md) | 2027-01-05 | decided |  |
| [Living beside an Iceberg table's owner](decisions/attached-tables.md) | 2027-01-05 | decided |  |
| [Planning a query from memory](decisions/planning-from-memory.md) | 2027-01-05 | decided |  |
| [Showing a cut to any Iceberg engine](decisions/iceberg-rest-front.md) | 2027-01-05 | decided |  |
| [Values that do not depend on where or how fedcat runs](decisions/values-that-do-not-change.md) | 2027-01-05 | decided |  |
| [A limit under a filter](decisions/a-limit-under-a-filter.md) | 2027-01-08 | decided |  |
| [A snapshot costs only its change](decisions/a-snapshot-costs-only-its-change.md) | 2027-01-08 | decided |  |
| [Cheap checks of copies, and one plan less](decisions/cheap-checks-of-copies.md) | 2027-01-08 | decided |  |
| [Fewer round trips in the front](decisions/fewer-round-trips-in-the-front.md) | 2027-01-08 | in use |  |
| [One runner for a credential](decisions/one-runner-for-a-credential.md) | 2027-01-08 | replaced |  |
| [Statements through the SQL server](decisions/statements-through-the-sql-server.md) | 2027-01-08 | decided |  |
| [Warm queries](decisions/warm-queries.md) | 2027-01-08 | decided |  |
| [What readers may believe](decisions/what-readers-may-believe.md) | 2027-01-09 | in use |  |
| [Our own JDBC driver](decisions/our-own-jdbc-driver.md) | 2027-01-10 | in use |  |
| [Runners shared by grants](decisions/runners-shared-by-grants.md) | 2027-01-10 | in use |  |
| [SQL from Python](decisions/sql-from-python.md) | 2027-01-10 | in use |  |
| [The front does not refuse a Spark that caches](decisions/a-spark-that-caches.md) | 2027-01-10 | rejected |  |
| [The front plans the scan](decisions/the-front-plans-the-scan.md) | 2027-01-10 | in use |  |
| [What a front asks of a store](decisions/what-a-front-asks-of-a-store.md) | 2027-01-10 | in use |  |

## Decisions: recovery

| Entry | Date | Status | Ids |
|---|---|---|---|
| [Backup and restore](decisions/backup-and-restore.md) | 2027-01-04 | decided |  |
| [Checkpoints and lost rows](decisions/checkpoints-and-lost-rows.md) | 2027-01-05 | decided |  |
| [Two catalogs at one location](decisions/catalog-id.md) | 2027-01-05 | decided |  |
| [A change that outdates backups leaves a notice in the store](decisions/notices.md) | 2027-01-08 | in use |  |

## Decisions: security

| Entry | Date | Status | Ids |
|---|---|---|---|
| [Checking access](decisions/checking-access.md) | 2027-01-04 | decided |  |
| [Hostile readers](decisions/hostile-readers.md) | 2027-01-05 | decided |  |
| [Sharing an event loop between principals](decisions/sharing-an-event-loop.md) | 2027-01-05 | decided |  |
| [Whose is a request id?](decisions/whose-request-id.md) | 2027-01-09 | decided |  |
| [Confined runners](decisions/confined-runners.md) | 2027-01-10 | in use | suspects/20 |

## Decisions: stores

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A log that no writer can block](decisions/log-without-locks.md) | 2027-01-04 | decided |  |
| [Getting past a frozen SQLite writer](decisions/frozen-sqlite-writers.md) | 2027-01-04 | decided |  |
| [Kafka, PostgreSQL and S3 behind the same three interfaces](decisions/real-stores.md) | 2027-01-04 | decided |  |
| [Schema changes while work is in flight](decisions/schema-changes-in-flight.md) | 2027-01-04 | decided |  |
| [Checking that a log is still the log that was published](decisions/checking-a-log.md) | 2027-01-05 | decided |  |
| [Lost writes and damage in row stores](decisions/lost-writes-in-row-stores.md) | 2027-01-05 | decided |  |
| [A bad record is published dead](decisions/bad-records.md) | 2027-01-08 | in use |  |
| [An attached table follows its owner](decisions/a-living-lake.md) | 2027-01-08 | in use |  |
| [Corrected rows go into patches](decisions/patches.md) | 2027-01-08 | in use |  |
| [From a Kafka record to Parquet](decisions/log-to-parquet.md) | 2027-01-08 | decided |  |
| [Proposed definitions](decisions/proposed-definitions.md) | 2027-01-08 | current |  |
| [Rows enter, leave and change in a row store in bulk](decisions/rows-in-bulk.md) | 2027-01-08 | decided |  |
| [Struct, list and map columns](decisions/nested-columns.md) | 2027-01-08 | in use |  |
| [Trimming needs a permit that is lost with the holds](decisions/trimming-needs-a-permit.md) | 2027-01-08 | in use |  |
| [Workers sign their cached files](decisions/vouchers.md) | 2027-01-08 | in use |  |
| [Corrections are signed, and the row store says which were saved](decisions/signed-corrections.md) | 2027-01-09 | in use |  |
| [Queries check vouchers too](decisions/queries-check-vouchers.md) | 2027-01-09 | in use |  |
| [A checksum for each attached file](decisions/a-checksum-for-each-attached-file.md) | 2027-01-10 | in use |  |
| [Closing a snapshot to plain readers](decisions/closing-a-snapshot-to-plain-readers.md) | 2027-01-10 | in use |  |
| [New fields are added, kept or reported](decisions/new-fields.md) | 2027-01-10 | in use |  |
| [One board for a cluster](decisions/one-board-for-a-cluster.md) | 2027-01-10 | in use |  |
| [Out of reach is not lost](decisions/out-of-reach-is-not-lost.md) | 2027-01-10 | in use |  |
| [Share the clients, and publish from one poll](decisions/publish-from-one-poll.md) | 2027-01-10 | decided |  |

## Decisions: testing

| Entry | Date | Status | Ids |
|---|---|---|---|
| [Checking every cut of a benchmark](decisions/checking-every-cut.md) | 2027-01-04 | decided |  |
| [Checking the state machine](decisions/checking-the-state-machine.md) | 2027-01-04 | decided |  |
| [Faults on one machine, without root](decisions/local-faults.md) | 2027-01-04 | decided |  |
| [How bin/fedcat builds and starts](decisions/launcher.md) | 2027-01-04 | decided |  |
| [How the demo knows that it passed](decisions/the-demo.md) | 2027-01-04 | decided |  |
| [Judging histories](decisions/judging-histories.md) | 2027-01-04 | decided |  |
| [Sending on time](decisions/sending-on-time.md) | 2027-01-04 | decided |  |
| [Testing the gate](decisions/testing-the-gate.md) | 2027-01-04 | decided |  |
| [Testing the promises on real processes](decisions/acceptance-tests.md) | 2027-01-04 | decided |  |
| [The differential test](decisions/the-differential-test.md) | 2027-01-05 | decided |  |
| [Torture compares edited and keyed tables with a dictionary](decisions/torturing-edits.md) | 2027-01-08 | in use |  |
| [A test for each open bug](decisions/a-test-for-each-open-bug.md) | 2027-01-09 | in use |  |
| [A new layout, applied by a program](decisions/a-layout-by-program.md) | 2027-01-10 | decided |  |
| [A thrifty JDK for the tests](decisions/a-thrifty-jdk-for-the-tests.md) | 2027-01-10 | in use |  |
| [Benchmarks of what exists](decisions/benchmarks-of-what-exists.md) | 2027-01-10 | decided |  |

## Decisions: workers

| Entry | Date | Status | Ids |
|---|---|---|---|
| [Commuting manifests](decisions/commuting-manifests.md) | 2027-01-04 | decided |  |
| [Corrections and hand-offs](decisions/corrections-and-hand-offs.md) | 2027-01-04 | decided |  |
| [History as changes, not copies](decisions/history-as-changes.md) | 2027-01-04 | decided |  |
| [Two tables at one location](decisions/shared-locations.md) | 2027-01-04 | decided |  |
| [Workers take turns](decisions/workers-take-turns.md) | 2027-01-04 | decided |  |
| [Repeating an ingest](decisions/repeating-an-ingest.md) | 2027-01-05 | decided |  |
| [The health of tables](decisions/table-health.md) | 2027-01-05 | decided |  |
| [Worker pools](decisions/worker-pools.md) | 2027-01-05 | decided |  |
| [A mover that lies about its files](decisions/a-mover-that-lies-about-its-files.md) | 2027-01-06 | decided |  |
| [A busy log's files go whole into a row store](decisions/through-the-row-store.md) | 2027-01-08 | in use |  |
| [A heavy table changes hands](decisions/a-heavy-table-changes-hands.md) | 2027-01-08 | in use |  |
| [A lighter round, and a front that starts sooner](decisions/a-lighter-round-and-a-quicker-front.md) | 2027-01-08 | in use |  |
| [A load is staged locally, and committed as edits](decisions/backfills.md) | 2027-01-08 | in use |  |
| [A row store's writers render their own rows](decisions/writers-render-their-rows.md) | 2027-01-08 | in use |  |
| [A table that is not heavy changes hands](decisions/a-light-table-changes-hands.md) | 2027-01-08 | open |  |
| [Decode a record before it is published](decisions/decode-before-publishing.md) | 2027-01-08 | decided |  |
| [Partitions are only bounds](decisions/layout.md) | 2027-01-08 | in use |  |
| [The steps of hand-offs into a row store overlap](decisions/overlapping-hand-offs.md) | 2027-01-08 | past |  |
| [Comparing a mover's copies with their sources](decisions/comparing-copies.md) | 2027-01-09 | decided |  |
| [Every edit leaves evidence in its file store](decisions/edits-leave-evidence.md) | 2027-01-09 | in use |  |
| [Knowing an input again](decisions/knowing-an-input-again.md) | 2027-01-09 | in use |  |
| [A collector that pays for what happens](decisions/a-collector-that-pays-for-what-happens.md) | 2027-01-10 | in use |  |
| [A named ingest keeps its note](decisions/finished-ingests.md) | 2027-01-10 | in use |  |
| [Applying a directory of definitions](decisions/applying-a-directory-of-definitions.md) | 2027-01-10 | in use |  |
| [CSV as people save it](decisions/csv-as-people-save-it.md) | 2027-01-10 | in use |  |
| [Checking copies in bulk](decisions/checking-copies-in-bulk.md) | 2027-01-10 | in use |  |
| [Done and healthy are true](decisions/true-exit-codes.md) | 2027-01-10 | in use |  |
| [Movers and renderers work by size](decisions/movers-and-renderers-work-by-size.md) | 2027-01-10 | in use |  |
| [Tables sleep](decisions/tables-sleep.md) | 2027-01-10 | in use |  |

## Runs: catalog

| Entry | Date | Status | Ids |
|---|---|---|---|
| [The baseline](runs/the-baseline.md) | 2027-01-04 | past |  |
| [The first round of tuning](runs/first-tuning.md) | 2027-01-04 | past |  |
| [The second round of tuning](runs/second-tuning.md) | 2027-01-04 | past |  |
| [An outage on one machine](runs/an-outage-on-one-machine.md) | 2027-01-05 | past |  |
| [The larger runs](runs/larger-runs.md) | 2027-01-05 | past |  |
| [The whole range](runs/the-whole-range.md) | 2027-01-05 | past |  |
| [What a pause is made of](runs/what-a-pause-is-made-of.md) | 2027-01-05 | past |  |
| [Where a replica's cut waits](runs/a-replicas-wait.md) | 2027-01-05 | past |  |
| [Which optimizations earn their place](runs/earning-their-place.md) | 2027-01-05 | past |  |
| [A million tables: the state machine's runs](runs/a-million-tables.md) | 2027-01-08 | past |  |
| [An upgrade under Tidewater's load](runs/an-upgrade-under-tidewater.md) | 2027-01-08 | past |  |
| [Chores at a million tables](runs/chores-at-a-million-tables.md) | 2027-01-08 | open |  |
| [Collectors on the Estate, and what a publish waits for](runs/collectors-on-the-estate.md) | 2027-01-08 | past |  |
| [Faults under the whole Estate](runs/faults-under-the-whole-estate.md) | 2027-01-08 | open |  |
| [Runs of torture and of the promise checker, up to 3e28f9b0](runs/torture-and-promise-checks.md) | 2027-01-08 | past |  |
| [Speed at 7ca8048](runs/speed-at-7ca8048.md) | 2027-01-08 | past |  |
| [Targets and weaknesses at 3e28f9b0](runs/targets-at-3e28f9b0.md) | 2027-01-08 | past |  |
| [The Estate with a million tables, at ba963e03](runs/estate-million-at-ba963e03.md) | 2027-01-08 | open |  |
| [The Fleet on many machines](runs/the-fleet-on-many-machines.md) | 2027-01-08 | past |  |
| [The catalog at 147daedd, against 3e28f9b0](runs/the-catalog-at-147daedd.md) | 2027-01-08 | past |  |
| [The range of workloads at 7ca8048](runs/the-range-at-7ca8048.md) | 2027-01-08 | past |  |
| [Where a restart's time goes](runs/where-a-restart-goes.md) | 2027-01-08 | open |  |
| [Why a lost leader stops a saturated catalog](runs/why-a-lost-leader-stops-a-saturated-catalog.md) | 2027-01-08 | open |  |

## Runs: changing rows

| Entry | Date | Status | Ids |
|---|---|---|---|
| [Trying to break keyed tables](runs/trying-to-break-keyed-tables.md) | 2027-01-10 | past |  |

## Runs: checks

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A review of tests and limits since 59b5f621](runs/a-review-of-tests-and-limits-since-59b5f621.md) | 2027-01-09 | past |  |
| [A review of tests and limits since e5eb667c](runs/a-review-of-tests-and-limits-since-e5eb667c.md) | 2027-01-09 | past |  |
| [A test of the operator's tools at 30b91500](runs/a-test-of-the-operators-tools-at-30b91500.md) | 2027-01-09 | done |  |
| [Faults and attached fields at 1eca678b](runs/faults-and-attached-fields-at-1eca678b.md) | 2027-01-09 | done |  |
| [Fixes that waited for their checks](runs/fixes-that-wait-for-their-checks.md) | 2027-01-09 | past |  |
| [The core under faults at 30b91500](runs/the-core-under-faults-at-30b91500.md) | 2027-01-09 | done |  |
| [What the fixes cost at bda6b0de](runs/what-the-fixes-cost-at-bda6b0de.md) | 2027-01-09 | done |  |
| [Three fixes wait for their checks](runs/three-fixes-wait-for-their-checks.md) | 2027-01-10 | past |  |

## Runs: queries

| Entry | Date | Status | Ids |
|---|---|---|---|
| [The cache and the front under faults](runs/cache-and-front-under-faults.md) | 2027-01-05 | past |  |
| [What a query through the cache still paid for](runs/query-overheads.md) | 2027-01-05 | past |  |
| [A killed pool at 400,000 events a second, and a survey](runs/a-killed-pool-and-a-survey.md) | 2027-01-08 | past |  |
| [A quarter of an hour of Tidewater at 16e4f065](runs/a-quarter-of-an-hour-at-16e4f065.md) | 2027-01-08 | past |  |
| [A quarter of an hour of Tidewater at ba963e03](runs/a-quarter-of-an-hour-at-ba963e03.md) | 2027-01-08 | every latency target was met |  |
| [A query's phases on twenty busy cores](runs/phases-of-a-query-on-twenty-cores.md) | 2027-01-08 | past |  |
| [Ordinary queries, stalls and restarts at ba963e03](runs/ordinary-queries-at-ba963e03.md) | 2027-01-08 | open |  |
| [Queries, before engines were kept warm](runs/queries-before-warm-engines.md) | 2027-01-08 | past |  |
| [The five queries at 43dee6c6](runs/five-queries-at-43dee6c6.md) | 2027-01-08 | past |  |
| [The five queries at 92a79fe9](runs/five-queries-at-92a79fe9.md) | 2027-01-08 | past |  |
| [Tidewater at c1699c64, against 16e4f065](runs/tidewater-at-c1699c64.md) | 2027-01-08 | past |  |
| [Refusals by value, for four wrong answers](runs/refusals-by-value.md) | 2027-01-09 | past |  |
| [Seven minutes of Tidewater at e5eb667c](runs/seven-minutes-of-tidewater-at-e5eb667c.md) | 2027-01-09 | past | K38, K40 |
| [Tidewater: a52c9bd0 against 3e28f9b0](runs/tidewater-against-3e28f9b0.md) | 2027-01-09 | past |  |
| [What the fixes cost at aa6b2413](runs/what-the-fixes-cost-at-aa6b2413.md) | 2027-01-09 | past |  |
| [What the fixes cost at b7f3da4d](runs/what-the-fixes-cost-at-b7f3da4d.md) | 2027-01-09 | past |  |
| [What the fixes cost at c75de4a7](runs/what-the-fixes-cost-at-c75de4a7.md) | 2027-01-09 | past |  |
| [Trying to break the JDBC driver](runs/trying-to-break-the-jdbc-driver.md) | 2027-01-10 | done |  |

## Runs: stores

| Entry | Date | Status | Ids |
|---|---|---|---|
| [What a cut buys, against UNION ALL](runs/what-a-cut-buys.md) | 2027-01-08 | past |  |
| [Following the shorter manual as a new user](runs/following-the-shorter-manual.md) | 2027-01-09 | past |  |
| [Breaking the registry client and new fields](runs/breaking-the-registry-client-and-new-fields.md) | 2027-01-10 | open | outside/66, outside/67, outside/68, outside/69 |

## Runs: testing

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A fair yardstick](runs/a-fair-yardstick.md) | 2027-01-05 | past |  |
| [Measuring on busy hosts](runs/busy-hosts.md) | 2027-01-05 | past |  |
| [The check of the promises misjudged two runs](runs/the-check-of-the-promises-misjudged-two-runs.md) | 2027-01-07 | past |  |
| [A user's test of loads, patches and shared runners](runs/a-users-test-of-loads-and-patches.md) | 2027-01-08 | past |  |
| [Python's readers join the differential test, and the planted bugs are run again](runs/python-readers-and-planted-bugs.md) | 2027-01-08 | done |  |
| [The promise check at 147daedd](runs/promise-check-at-147daedd.md) | 2027-01-08 | past |  |
| [The promise check at 43dee6c6](runs/promise-check-at-43dee6c6.md) | 2027-01-08 | past |  |
| [The promise check at ea55b16f and c1699c64](runs/the-promise-check-at-ea55b16f.md) | 2027-01-08 | past |  |
| [The promise check at f3bad13e, with attached tables and old backups](runs/the-promise-check-at-f3bad13e.md) | 2027-01-08 | past |  |
| [A test of the fixes to recovery at d0935aed](runs/a-test-of-the-fixes-to-recovery-at-d0935aed.md) | 2027-01-09 | past |  |
| [A test of the front's refusals and of verify at 8519fd01](runs/a-test-of-the-fronts-refusals-and-verify-at-8519fd01.md) | 2027-01-09 | past |  |
| [Are the changed tests as strict as at 30b91500?](runs/changed-tests-since-30b91500.md) | 2027-01-09 | past |  |
| [Are the changed tests as strict as at b23ec63d?](runs/changed-tests-since-b23ec63d.md) | 2027-01-09 | past |  |
| [Generated histories of an attached table](runs/generated-histories-of-an-attached-table.md) | 2027-01-09 | past |  |
| [Keyed tables, decoding and trimming, at b7f3da4d](runs/keyed-tables-and-trimming-at-b7f3da4d.md) | 2027-01-09 | past |  |
| [Loads, ingests, statements and the SQL server at 96207ec5](runs/loads-ingests-and-statements-at-96207ec5.md) | 2027-01-09 | past |  |
| [Rebuilding a table from its export](runs/rebuilding-from-an-export.md) | 2027-01-09 | past |  |
| [Testing the clients and connectors at 30b91500](runs/testing-the-clients-and-connectors-at-30b91500.md) | 2027-01-09 | done |  |
| [Testing the fixes to recovery at cc470ae1](runs/testing-the-fixes-to-recovery-at-cc470ae1.md) | 2027-01-09 | past |  |
| [Testing the fixes to statements, inputs and the cache](runs/testing-the-fixes-to-statements-and-inputs.md) | 2027-01-09 | past |  |
| [The clients and connectors at b23ec63d](runs/clients-and-connectors-at-b23ec63d.md) | 2027-01-09 | past |  |
| [The core, at b23ec63d](runs/the-core-at-b23ec63d.md) | 2027-01-09 | past |  |
| [The fixes to keyed tables, at 9c5d8267](runs/the-fixes-to-keyed-tables-at-9c5d8267.md) | 2027-01-09 | past |  |
| [The operator's tools at b23ec63d](runs/the-operators-tools-at-b23ec63d.md) | 2027-01-09 | past |  |
| [The promise check at 195dfff9](runs/the-promise-check-at-195dfff9.md) | 2027-01-09 | past |  |
| [The promise check at 3ab93d18](runs/the-promise-check-at-3ab93d18.md) | 2027-01-09 | past |  |
| [The promise check at 52fa84f1 and f0f7121c](runs/the-promise-check-at-f0f7121c.md) | 2027-01-09 | past |  |
| [The promise check at e5eb667c](runs/the-promise-check-at-e5eb667c.md) | 2027-01-09 | past |  |
| [The promises at 30b91500](runs/the-promises-at-30b91500.md) | 2027-01-09 | past |  |
| [The promises, after signed caches and hand-overs](runs/the-promises-after-signed-caches-and-hand-overs.md) | 2027-01-09 | past |  |
| [The tests of keyed tables, against 30b91500](runs/keyed-tests-against-30b91500.md) | 2027-01-09 | past |  |
| [The tests that the export replaced](runs/tests-that-the-export-replaced.md) | 2027-01-09 | past |  |
| [Trying to revive, lose or double a row](runs/trying-to-revive-lose-or-double-a-row.md) | 2027-01-09 | done |  |
| [A reading of the changes since 8d28b862](runs/a-reading-of-the-changes-since-8d28b862.md) | 2027-01-10 | open |  |
| [After sleeping tables and stored masks, at 9de37461](runs/after-sleeping-tables-and-stored-masks-at-9de37461.md) | 2027-01-10 | past |  |
| [Inherited tables, positions, and the tests that changed](runs/inherited-tables-and-the-changed-tests.md) | 2027-01-10 | past |  |
| [Many tables and a history at 9929a886](runs/many-tables-and-a-history-at-9929a886.md) | 2027-01-10 | open |  |
| [Out of reach, under test](runs/out-of-reach-under-test.md) | 2027-01-10 | past |  |
| [The baseline, and what the fixes cost at 01f2be88](runs/the-baseline-and-what-the-fixes-cost-at-01f2be88.md) | 2027-01-10 | past |  |
| [The lake's checks and the names of ingests, tried](runs/the-lake-and-ingest-names-tried.md) | 2027-01-10 | past |  |

## Runs: workers

| Entry | Date | Status | Ids |
|---|---|---|---|
| [The pipeline at 400,000 events a second](runs/the-pipeline.md) | 2027-01-04 | past |  |
| [A day of hand-offs, without the pauses](runs/a-sped-up-day.md) | 2027-01-08 | measured |  |
| [Bursts, wide records, hot partitions and three pools](runs/bursts-hot-partitions-and-three-pools.md) | 2027-01-08 | open |  |
| [What the workers could do before records were decoded once](runs/workers-before-segments.md) | 2027-01-08 | past |  |
| [Trials of `--once`, rows beside a lake, and confined runners](runs/once-lakes-and-confined-runners.md) | 2027-01-10 | past |  |

## Bugs: catalog

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A catalog could not be loaded again](bugs/catalog/a-catalog-could-not-be-loaded-again.md) | 2027-01-06 | fixed | D6 |
| [A commit that was answered `overloaded` was saved](bugs/catalog/overloaded-commit-was-saved.md) | 2027-01-06 | fixed | B34 |
| [A commit that was sent without a majority applied later](bugs/catalog/a-commit-without-a-majority-applied-later.md) | 2027-01-06 | fixed | D12 |
| [A commit was saved in another cluster](bugs/catalog/a-commit-was-saved-in-another-cluster.md) | 2027-01-06 | fixed | A4 |
| [A failed write at the end of a copy made a follower delete its log](bugs/catalog/a-failed-copy-deleted-the-log.md) | 2027-01-06 | fixed | D5 |
| [A flipped bit erased the rest of a voter's log](bugs/catalog/a-flipped-bit-erased-the-rest-of-a-log.md) | 2027-01-06 | fixed | A11 |
| [A follower had no room for a snapshot](bugs/catalog/a-follower-had-no-room-for-a-snapshot.md) | 2027-01-06 | fixed | D7 |
| [A follower refused what it had applied](bugs/catalog/a-follower-refused-what-it-had-applied.md) | 2027-01-06 | fixed | D1 |
| [A half-fed old disk passed for complete, and saved commits were lost](bugs/catalog/a-half-fed-old-disk-passed-for-complete.md) | 2027-01-06 | fixed | N112 |
| [A halt in the fuzz test is still unexplained](bugs/catalog/a-halt-in-the-fuzz-test-is-unexplained.md) | 2027-01-06 | open | D17 |
| [A job took over another job's pin](bugs/catalog/a-job-took-over-another-jobs-pin.md) | 2027-01-06 | fixed | B12 |
| [A large message never crossed a slow link](bugs/catalog/a-large-message-never-crossed-a-slow-link.md) | 2027-01-06 | fixed | D10 |
| [A leader kept the buffers that it had sent](bugs/catalog/a-leader-kept-the-buffers-that-it-had-sent.md) | 2027-01-06 | fixed |  |
| [A leader that paused once was sent a copy of every write that waited](bugs/catalog/paused-leader-was-sent-copies-of-all-writes.md) | 2027-01-06 | fixed | N14 |
| [A leader's damaged snapshot spread to its followers](bugs/catalog/a-damaged-snapshot-spread-to-followers.md) | 2027-01-06 | fixed | D3 |
| [A leader's read error halted its follower](bugs/catalog/a-leaders-read-error-halted-a-follower.md) | 2027-01-06 | fixed | D4 |
| [A newcomer counted before it could vote](bugs/catalog/a-newcomer-counted-before-it-could-vote.md) | 2027-01-06 | fixed | D2 |
| [A pinned cut promised too long](bugs/catalog/a-pinned-cut-promised-too-long.md) | 2027-01-06 | fixed | B22 |
| [A read replica asked frozen voters in turn](bugs/catalog/a-replica-asked-frozen-voters-in-turn.md) | 2027-01-06 | fixed | D14 |
| [A read replica counted a removed voter of the same name, and served a stale cut](bugs/catalog/a-round-counted-a-removed-namesake.md) | 2027-01-06 | fixed | N63 |
| [A read replica served a table from a history that was given up](bugs/catalog/replica-served-a-history-that-was-given-up.md) | 2027-01-06 | fixed | B18 |
| [A relay fed a removed voter of the same name, and a saved commit was lost](bugs/catalog/a-relay-fed-a-removed-namesake.md) | 2027-01-06 | fixed | N62 |
| [A removal counted on a voter that stored nothing](bugs/catalog/a-removal-counted-on-a-voter-that-stored-nothing.md) | 2027-01-06 | fixed | D15 |
| [A replica's certificate could hold up the roll call](bugs/catalog/signs-of-life-held-up-the-roll-call.md) | 2027-01-06 | fixed | N115 |
| [A restarted leader behind a relay never served](bugs/catalog/a-leader-behind-a-relay-never-served.md) | 2027-01-06 | fixed | D8 |
| [A saved commit was reported as `forbidden`](bugs/catalog/saved-commit-was-reported-as-forbidden.md) | 2027-01-06 | fixed | B27 |
| [A second log read a renamed column as null](bugs/catalog/a-second-log-read-a-renamed-column-as-null.md) | 2027-01-06 | fixed | B8 |
| [A stale route led a read round to a removed voter of the same name](bugs/catalog/a-stale-route-led-to-a-removed-namesake.md) | 2027-01-06 | fixed | N109 |
| [A table in the namespace `recurring` meant a `WITH RECURSIVE` clause](bugs/catalog/a-table-in-recurring-meant-the-with-clause.md) | 2027-01-06 | fixed | N101 |
| [A unique field's key could be guessed](bugs/catalog/a-unique-fields-key-could-be-guessed.md) | 2027-01-06 | fixed | B30 |
| [A voter acknowledged entries that it did not store](bugs/catalog/a-voter-acknowledged-what-it-did-not-store.md) | 2027-01-06 | fixed | A28 |
| [A voter that was restored later undid every commit](bugs/catalog/a-later-restore-undid-every-commit.md) | 2027-01-06 | fixed | N3 |
| [A voter withdrew although a change of voters needed it](bugs/catalog/a-needed-voter-withdrew.md) | 2027-01-06 | fixed | D9 |
| [An attachment doubled rows, or showed an old snapshot](bugs/catalog/an-attachment-doubled-rows.md) | 2027-01-06 | fixed | B16 |
| [An earlier client read a garbled cut](bugs/catalog/an-earlier-client-read-a-garbled-cut.md) | 2027-01-06 | fixed | B13 |
| [Clients failed beside a healthy catalog](bugs/catalog/clients-failed-beside-a-healthy-catalog.md) | 2027-01-06 | fixed | E21 |
| [In the Python client, threads starved and a retry after a crash failed](bugs/catalog/python-threads-starved-and-retries-failed.md) | 2027-01-06 | fixed | E22 |
| [One certificate announced hundreds of nodes](bugs/catalog/one-certificate-announced-hundreds-of-nodes.md) | 2027-01-06 | fixed | N42 |
| [One of two voters came back empty, and both waited for an operator](bugs/catalog/one-of-two-voters-waited-for-an-operator.md) | 2027-01-06 | open | D13, nodes/08 |
| [One table's dropped sources stopped its neighbours](bugs/catalog/one-tables-dropped-sources-stopped-its-neighbours.md) | 2027-01-06 | fixed | N43 |
| [The Java client failed a cut with an old 401 or 403](bugs/catalog/the-java-client-replayed-an-old-refusal.md) | 2027-01-06 | fixed | N23 |
| [The Python client gave up a live pin after an outage](bugs/catalog/python-gave-up-a-live-pin-after-an-outage.md) | 2027-01-06 | fixed | N111 |
| [The leader counted writes against its heap that it never took](bugs/catalog/the-leader-counted-writes-that-it-never-took.md) | 2027-01-06 | fixed |  |
| [The leader ended a live pin](bugs/catalog/the-leader-ended-a-live-pin.md) | 2027-01-06 | fixed | A19 |
| [Writes queued behind a slow disk](bugs/catalog/writes-queued-behind-a-slow-disk.md) | 2027-01-06 | fixed | D16 |
| [`cluster up` founded a second catalog beside the first](bugs/catalog/up-founded-a-second-catalog.md) | 2027-01-06 | fixed | N5 |
| [A change of the voters hid that it may have been saved](bugs/catalog/a-change-of-the-voters-hid-that-it-may-be-saved.md) | 2027-01-07 | fixed | N223 |
| [A date could begin with a sign and a zero](bugs/catalog/a-date-could-begin-with-a-sign-and-a-zero.md) | 2027-01-07 | fixed | N169 |
| [A late removal undid an add that had changed nothing](bugs/catalog/a-late-removal-undid-an-add-that-changed-nothing.md) | 2027-01-07 | fixed | D20 |
| [A late removal undid an add that was confirmed afterwards](bugs/catalog/a-late-removal-undid-a-confirmed-add.md) | 2027-01-07 | fixed | N152 |
| [A leader that went wrong served until the next comparison](bugs/catalog/a-leader-that-went-wrong-served-until-the-next-comparison.md) | 2027-01-07 | fixed |  |
| [A removed voter of the same name outdated its successor's witness](bugs/catalog/a-removed-namesake-outdated-the-witness.md) | 2027-01-07 | fixed | D19 |
| [A removed voter of the same name shared the witness](bugs/catalog/a-removed-namesake-shared-the-witness.md) | 2027-01-07 | fixed | N151 |
| [A replacement that had added a voter said that nothing had changed](bugs/catalog/a-replacement-that-had-added-a-voter-said-that-nothing-had-changed.md) | 2027-01-07 | fixed | N180 |
| [A replica's questions filled the voters' heaps](bugs/catalog/a-replicas-questions-filled-the-voters-heaps.md) | 2027-01-07 | fixed | N181 |
| [A retention ended the voters](bugs/catalog/a-retention-ended-the-voters.md) | 2027-01-07 | fixed | N162 |
| [A sole voter without its file of votes led in an old term](bugs/catalog/a-sole-voter-without-its-vote-file-led-in-an-old-term.md) | 2027-01-07 | fixed | D18 |
| [An earlier reader of binary cuts decoded another table](bugs/catalog/an-earlier-reader-decoded-another-table.md) | 2027-01-07 | fixed | N210 |
| [An emoji in a name was garbled](bugs/catalog/an-emoji-in-a-name-was-garbled.md) | 2027-01-07 | fixed | N202 |
| [An upgraded leader never served](bugs/catalog/an-upgraded-leader-never-served.md) | 2027-01-07 | fixed | N182 |
| [Distant voters elect for ever](bugs/catalog/distant-voters-elect-for-ever.md) | 2027-01-07 | fixed | N183 |
| [The Python client gave up on a healthy catalog](bugs/catalog/the-python-client-gave-up-on-a-healthy-catalog.md) | 2027-01-07 | fixed | N154 |
| [The schema storm could not know a field's salt](bugs/catalog/the-schema-storm-could-not-know-a-salt.md) | 2027-01-07 | fixed | N168 |
| [A YAML alias was read as its name](bugs/catalog/yaml-aliases.md) | 2027-01-08 | fixed |  |
| [A busy catalog cost writers their claims](bugs/catalog/a-busy-catalog-cost-writers-their-claims.md) | 2027-01-08 | fixed |  |
| [A change of the voters got no answer](bugs/catalog/a-change-of-voters-got-no-answer.md) | 2027-01-08 | fixed |  |
| [A client's new connection got a closed one's event](bugs/catalog/a-new-connection-got-a-closed-ones-event.md) | 2027-01-08 | fixed |  |
| [A hand-off's counts did not add up](bugs/catalog/a-hand-offs-counts-did-not-add-up.md) | 2027-01-08 | fixed |  |
| [A stopped cluster lost its ports](bugs/catalog/a-stopped-cluster-lost-its-ports.md) | 2027-01-08 | fixed |  |
| [Calls did not outlast a fault](bugs/catalog/calls-did-not-outlast-a-fault.md) | 2027-01-08 | fixed |  |
| [The heap's guard kept garbage from being freed](bugs/catalog/the-heaps-guard-kept-garbage-from-being-freed.md) | 2027-01-08 | fixed |  |
| [A bug in one request could stop every voter](bugs/catalog/a-bug-in-one-request-could-stop-every-voter.md) | 2027-01-09 | open | K29 |
| [A busy namespace costs another its long pin](bugs/catalog/a-busy-namespace-costs-another-its-long-pin.md) | 2027-01-09 | open | suspects/22, K50 |
| [A client's own writes cost it its claim](bugs/catalog/a-clients-own-writes-cost-it-its-claim.md) | 2027-01-09 | fixed | K31, suspects/61 |
| [A dropped table's stores were forgotten](bugs/catalog/a-dropped-tables-stores-were-forgotten.md) | 2027-01-09 | fixed | suspects/24, K41 |
| [A flipped bit in memory was served](bugs/catalog/a-flipped-bit-in-memory-was-served.md) | 2027-01-09 | fixed | suspects/30, suspects/25, K22 |
| [A leader with a slow processor kept the lead](bugs/catalog/a-leader-with-a-slow-processor-kept-the-lead.md) | 2027-01-09 | fixed | K37 |
| [A leader's regular pauses bring elections](bugs/catalog/a-leaders-regular-pauses-bring-elections.md) | 2027-01-09 | fixed | K30, nodes/60 |
| [A log's name was used again](bugs/catalog/a-logs-name-was-used-again.md) | 2027-01-09 | fixed | recovery/23, recovery/24 |
| [A publish across an added column was not screened](bugs/catalog/a-publish-across-an-added-column-was-not-screened.md) | 2027-01-09 | fixed | rows/02 |
| [A rebooted voter gave up on a starved one](bugs/catalog/a-rebooted-voter-gave-up-on-a-starved-one.md) | 2027-01-09 | fixed | K32 |
| [A renewal needed a connection beyond the quota](bugs/catalog/a-renewal-needed-a-connection-beyond-the-quota.md) | 2027-01-09 | fixed | catalog/31 |
| [A secured node does not start if its named pipe is removed](bugs/catalog/a-removed-pipe-stops-a-secured-node.md) | 2027-01-09 | fixed | suspects/86 |
| [A secured node reads a piped configuration twice](bugs/catalog/a-secured-node-reads-a-piped-configuration-twice.md) | 2027-01-09 | fixed | catalog/30 |
| [A truncated lane lost its marks](bugs/catalog/a-truncated-lane-lost-its-marks.md) | 2027-01-09 | fixed | K19 |
| [A voter that missed a replacement served nothing](bugs/catalog/a-voter-that-missed-a-replacement-served-nothing.md) | 2027-01-09 | fixed | suspects/31 |
| [A write outlived its timeout](bugs/catalog/a-write-outlived-its-timeout.md) | 2027-01-09 | fixed | K30, K31 |
| [An absent column let an attachment double rows](bugs/catalog/an-absent-column-let-an-attachment-double-rows.md) | 2027-01-09 | fixed | outside/57 |
| [An added column showed a dropped one's values](bugs/catalog/an-added-column-showed-a-dropped-ones-values.md) | 2027-01-09 | fixed | rows/40, keyed/40 |
| [An earlier client lost a plain table's deletes](bugs/catalog/an-earlier-client-lost-a-plain-tables-deletes.md) | 2027-01-09 | fixed | catalog/03 |
| [An old commit halted an upgraded voter](bugs/catalog/an-old-commit-halted-an-upgraded-voter.md) | 2027-01-09 | fixed | core/01 |
| [An old plain key read as a format](bugs/catalog/an-old-plain-key-read-as-a-format.md) | 2027-01-09 | fixed | core/90 |
| [Detached logs filled the voters' heaps](bugs/catalog/detached-logs-filled-the-voters-heaps.md) | 2027-01-09 | fixed | core/02 |
| [Earlier clients failed on replies that they could not parse](bugs/catalog/earlier-clients-failed-on-replies-that-they-could-not-parse.md) | 2027-01-09 | fixed | core/03, core/05 |
| [Handshakes bury a starved node's clients](bugs/catalog/handshakes-bury-a-starved-nodes-clients.md) | 2027-01-09 | fixed | suspects/32 |
| [Jobs of CI took each other's ports](bugs/catalog/jobs-of-ci-took-each-others-ports.md) | 2027-01-09 | fixed | K51 |
| [Lossy links brought two elections](bugs/catalog/lossy-links-brought-two-elections.md) | 2027-01-09 | fixed |  |
| [Nodes of an Ed25519 authority refuse each other](bugs/catalog/nodes-of-an-ed25519-authority-refuse-each-other.md) | 2027-01-09 | fixed | suspects/87 |
| [The client's tests failed on a crowded machine](bugs/catalog/the-clients-tests-failed-on-a-crowded-machine.md) | 2027-01-09 | fixed | K53 |
| [The command up prints URLs that no client can use](bugs/catalog/up-prints-urls-that-no-client-can-use.md) | 2027-01-09 | fixed | leads/66 |
| [A remap and its undoing lost a position](bugs/catalog/a-remap-and-its-undoing-lost-a-position.md) | 2027-01-10 | fixed | keyed/91 |
| [An earlier client could not parse the health](bugs/catalog/an-earlier-client-could-not-parse-the-health.md) | 2027-01-10 | fixed |  |

## Bugs: queries

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A cached table kept its old schema in Spark](bugs/queries/a-cached-table-kept-its-schema-in-spark.md) | 2027-01-06 | fixed | N1 |
| [A cleaned temporary directory broke a runner](bugs/queries/a-cleaned-temporary-directory-broke-a-runner.md) | 2027-01-06 | fixed | N27 |
| [A constant of over 20 million characters failed its query](bugs/queries/a-long-constant-failed-its-query.md) | 2027-01-06 | fixed | N99 |
| [A file store that was attached later closed its table to the front](bugs/queries/a-later-file-store-closed-the-front.md) | 2027-01-06 | fixed | N110 |
| [A file that was piped into `fedcat sql` read as empty](bugs/queries/a-piped-file-read-as-empty.md) | 2027-01-06 | fixed | B20 |
| [A flipped bit in a footer made a column read as nulls](bugs/queries/a-flipped-bit-in-a-footer-read-as-nulls.md) | 2027-01-06 | fixed | B44 |
| [A flipped bit reached stock engines, and running queries](bugs/queries/a-flipped-bit-reached-stock-engines.md) | 2027-01-06 | fixed | B14 |
| [A front that was paused served files that had been collected](bugs/queries/a-paused-front-served-collected-files.md) | 2027-01-06 | fixed | E38 |
| [A killed SQL server left its runner's files](bugs/queries/a-killed-sql-server-left-its-runners-files.md) | 2027-01-06 | fixed | N28 |
| [A name in `temp` meant something else](bugs/queries/a-name-in-temp-meant-something-else.md) | 2027-01-06 | fixed | N25 |
| [A pipe whose name a query computed read as empty](bugs/queries/a-pipe-with-a-computed-name-read-as-empty.md) | 2027-01-06 | fixed | B39 |
| [A prepared query with a parameter returned other columns](bugs/queries/a-prepared-query-returned-other-columns.md) | 2027-01-06 | fixed | B5 |
| [A query could not be cancelled once it streamed](bugs/queries/a-streaming-query-could-not-be-cancelled.md) | 2027-01-06 | fixed | N8 |
| [A signal to the SQL server and its runners ended queries without their grace](bugs/queries/a-signal-to-the-runners-ended-their-queries.md) | 2027-01-06 | fixed | N86 |
| [A table's changes listed only its recent rows](bugs/queries/a-list-of-changes-had-only-recent-rows.md) | 2027-01-06 | fixed | B41 |
| [A text lost its Unicode spaces after a comment with an apostrophe](bugs/queries/a-text-lost-its-unicode-spaces.md) | 2027-01-06 | fixed | N15 |
| [A timestamp that was bound through JDBC arrived in January 1970](bugs/queries/a-bound-timestamp-arrived-in-1970.md) | 2027-01-06 | fixed | B1 |
| [A trigger dropped a lane's bookkeeping, and the write was saved](bugs/queries/a-trigger-dropped-a-lanes-bookkeeping.md) | 2027-01-06 | fixed | N98 |
| [Adding a column closed a table with attached history to the front](bugs/queries/an-added-column-closed-the-front.md) | 2027-01-06 | fixed | E26 |
| [Bound parameters changed their values](bugs/queries/bound-parameters-changed-their-values.md) | 2027-01-06 | fixed | B4 |
| [Deleting the cache failed queries](bugs/queries/deleting-the-cache-failed-queries.md) | 2027-01-06 | open | E15, queries/73 |
| [Flink lost -0.0 under a filter, and cut times](bugs/queries/flink-lost-negative-zero.md) | 2027-01-06 | fixed | B38 |
| [Infinity printed as a year, and a variant as Java's text](bugs/queries/infinity-printed-as-a-year.md) | 2027-01-06 | fixed | B41 |
| [JDBC cut a bound timestamp to milliseconds](bugs/queries/jdbc-cut-a-bound-timestamp.md) | 2027-01-06 | fixed | B37 |
| [JDBC cut a fraction that was bound to a bigint](bugs/queries/jdbc-cut-a-fraction-bound-to-a-bigint.md) | 2027-01-06 | fixed | B42 |
| [JDBC read another day, or another time](bugs/queries/jdbc-read-another-day-or-time.md) | 2027-01-06 | fixed | B45 |
| [JDBC read another instant outside UTC](bugs/queries/jdbc-read-another-instant-outside-utc.md) | 2027-01-06 | fixed | B3 |
| [One 401 ended a long query's attempts to keep its pin](bugs/queries/one-401-ended-a-querys-pin.md) | 2027-01-06 | fixed | E36 |
| [One bad value closed a table to the front](bugs/queries/one-bad-value-closed-the-front.md) | 2027-01-06 | fixed | E24 |
| [One dead store blocked the front and the folds, and a query waited for a silent cache](bugs/queries/a-dead-store-blocked-other-tables.md) | 2027-01-06 | fixed | E14 |
| [Other spellings of `SHOW TABLES` listed no table](bugs/queries/show-tables-listed-none.md) | 2027-01-06 | fixed | N16 |
| [Spark let go of a cut before an iterator or an RDD had read it](bugs/queries/spark-let-go-of-a-cut-before-reading-it.md) | 2027-01-06 | fixed | N2 |
| [Spark missed attached rows under a filter on a UUID](bugs/queries/spark-missed-attached-rows-by-uuid.md) | 2027-01-06 | fixed | B33 |
| [Spark skipped an attached file that held -0.0](bugs/queries/spark-skipped-an-attached-negative-zero.md) | 2027-01-06 | fixed | B35 |
| [Spark skipped an attached file that held NaN](bugs/queries/spark-skipped-an-attached-nan.md) | 2027-01-06 | fixed | B43 |
| [Stock engines lost rows once they had moved](bugs/queries/stock-engines-lost-moved-rows.md) | 2027-01-06 | fixed | B7 |
| [Tables in `temp`, `system`, `memory` and `information_schema` could not be queried](bugs/queries/tables-in-duckdbs-own-namespaces-could-not-be-queried.md) | 2027-01-06 | fixed | B19 |
| [The Spark plugin decoded a renamed column with the type of its successor](bugs/queries/spark-decoded-a-renamed-column-with-another-type.md) | 2027-01-06 | fixed | B2 |
| [The checksums of an attached file's pages were ignored](bugs/queries/attached-page-checksums-were-ignored.md) | 2027-01-06 | fixed | B15 |
| [Through the connector, Trino lost rows of a join on floats](bugs/queries/trino-lost-rows-of-a-join-on-floats.md) | 2027-01-06 | fixed | N94 |
| [Trino lost a float that was -0.0](bugs/queries/trino-lost-a-float-that-was-negative-zero.md) | 2027-01-06 | fixed | B46 |
| [Trino was denied a table with a capital in its name](bugs/queries/trino-was-denied-a-name-with-a-capital.md) | 2027-01-06 | fixed | E27 |
| [Truncating a date by the hour lost rows](bugs/queries/truncating-a-date-lost-rows.md) | 2027-01-06 | fixed | N7 |
| [`SHOW TABLES` ignored the version](bugs/queries/show-tables-ignored-the-version.md) | 2027-01-06 | fixed | B31 |
| [`fedcat sql` answered from another catalog](bugs/queries/sql-answered-from-another-catalog.md) | 2027-01-06 | fixed | N95 |
| [`fedcat sql` missed an attached file's NaN rows](bugs/queries/sql-missed-an-attached-files-nan-rows.md) | 2027-01-06 | fixed | N102 |
| [`fedcat up` left dead services, orphans and half-founded clusters](bugs/queries/up-left-dead-services.md) | 2027-01-06 | fixed | E20 |
| [A column that the owner added too closed a table to the front](bugs/queries/a-column-that-the-owner-added-too-closed-the-front.md) | 2027-01-07 | fixed | E46 |
| [A damaged copy of an attached file was served for good](bugs/queries/a-damaged-copy-was-served-for-good.md) | 2027-01-07 | fixed | N170 |
| [A dollar sign in a name cost a text its Unicode spaces](bugs/queries/a-dollar-in-a-name-cost-a-text-its-unicode-spaces.md) | 2027-01-07 | fixed | N142 |
| [A first file store of its own closed a table to the front](bugs/queries/a-first-own-file-store-closed-the-front.md) | 2027-01-07 | fixed | N144 |
| [A forged frame ended the pool and the front](bugs/queries/a-forged-frame-ended-the-pool-and-the-front.md) | 2027-01-07 | fixed | N204 |
| [A forged manifest or footer could fill the heap](bugs/queries/a-forged-manifest-or-footer-could-fill-the-heap.md) | 2027-01-07 | open | N146, queries/74 |
| [A tenant's metadata file ended the pool and the front](bugs/queries/a-tenants-metadata-file-ended-the-pool-and-the-front.md) | 2027-01-07 | fixed | N145 |
| [DuckDB rewrote two rare filters wrongly](bugs/queries/duckdb-rewrote-two-rare-filters-wrongly.md) | 2027-01-07 | fixed | N147 |
| [DuckDB's threads had no class loader](bugs/queries/duckdbs-threads-had-no-class-loader.md) | 2027-01-07 | fixed | N213 |
| [Flink orders strings in two ways](bugs/queries/flink-orders-strings-in-two-ways.md) | 2027-01-07 | a limit | N194, engines/17 |
| [JDBC bound the next day](bugs/queries/jdbc-bound-the-next-day.md) | 2027-01-07 | fixed | N200 |
| [JDBC read a nested date as a number](bugs/queries/jdbc-read-a-nested-date-as-a-number.md) | 2027-01-07 | fixed | N141 |
| [JDBC rounded a decimal half as a double](bugs/queries/jdbc-rounded-a-decimal-half-as-a-double.md) | 2027-01-07 | fixed | N140 |
| [One publish ended the pool and the front](bugs/queries/one-publish-ended-the-pool-and-the-front.md) | 2027-01-07 | fixed | N167 |
| [Publishes at the limit still ended the front](bugs/queries/publishes-at-the-limit-ended-the-front.md) | 2027-01-07 | fixed | N236 |
| [Stock Spark fails on a reserved name](bugs/queries/stock-spark-fails-on-a-reserved-name.md) | 2027-01-07 | open | N201, queries/75 |
| [A field of a struct that some file lacks broke DuckDB's database](bugs/queries/a-field-of-a-later-struct-broke-duckdb.md) | 2027-01-08 | fixed |  |
| [A local copy was trusted for 30 seconds](bugs/queries/a-copy-was-trusted-for-30-seconds.md) | 2027-01-08 | fixed |  |
| [A rollback left the rows deleted](bugs/queries/a-rollback-left-the-rows-deleted.md) | 2027-01-08 | fixed |  |
| [A test for null found a text](bugs/queries/a-test-for-null-found-a-text.md) | 2027-01-08 | fixed |  |
| [Attached files were cast, read as null, or skipped by false bounds](bugs/queries/other-writers-parquet.md) | 2027-01-08 | fixed |  |
| [Polars' filters lost rows on times and decimals](bugs/queries/polars-filters-lost-rows.md) | 2027-01-08 | fixed |  |
| [PyIceberg needed Snappy, and Polars failed on a widened decimal](bugs/queries/pyiceberg-needed-snappy.md) | 2027-01-08 | fixed |  |
| [Reading through the front damaged the owner's Iceberg table](bugs/queries/the-front-damaged-an-owners-table.md) | 2027-01-08 | fixed |  |
| [The SQL client did not try a server that was back](bugs/queries/the-sql-client-did-not-try-again.md) | 2027-01-08 | fixed |  |
| [The SQL server grew by a gigabyte](bugs/queries/the-sql-server-grew-by-a-gigabyte.md) | 2027-01-08 | fixed |  |
| [A DELETE inside a nested comment ran](bugs/queries/a-delete-inside-a-nested-comment-ran.md) | 2027-01-09 | fixed | statements/01 |
| [A JSON null was refused for a nested column](bugs/queries/a-json-null-was-refused-for-a-nested-column.md) | 2027-01-09 | fixed |  |
| [A busy front doubled rows that passed through the log](bugs/queries/a-busy-front-doubled-rows-that-passed-through-the-log.md) | 2027-01-09 | fixed |  |
| [A busy front listed deleted files](bugs/queries/a-busy-front-listed-deleted-files.md) | 2027-01-09 | fixed | E15 |
| [A dead row's inner field got Trino refused](bugs/queries/a-dead-rows-inner-field-refused-trino.md) | 2027-01-09 | fixed | engines/72 |
| [A dead row's value refused Trino](bugs/queries/a-dead-row-refused-trino.md) | 2027-01-09 | fixed | engines/08 |
| [A file's own alias loses JSON's escapes](bugs/queries/a-files-own-alias-loses-json-escapes.md) | 2027-01-09 | fixed | statements/60 |
| [A filter on a local Parquet file gave nulls](bugs/queries/a-filter-on-a-local-parquet-file-gave-nulls.md) | 2027-01-09 | fixed | statements/12 |
| [A frozen runner kept its queries](bugs/queries/a-frozen-runner-kept-its-queries.md) | 2027-01-09 | fixed | faults/02 |
| [A join in Trino showed two versions of a row](bugs/queries/a-trino-join-showed-two-versions-of-a-row.md) | 2027-01-09 | fixed | engines/01 |
| [A migration failed a slow statement](bugs/queries/a-migration-failed-a-slow-statement.md) | 2027-01-09 | fixed |  |
| [A misfit in a list of structs fails the whole table in the front](bugs/queries/a-misfit-list-fails-the-whole-table.md) | 2027-01-09 | fixed | engines/80 |
| [A misread value inside an attached struct refused no engine](bugs/queries/an-attached-inner-value-refused-no-engine.md) | 2027-01-09 | fixed | engines/07 |
| [A prepared INSERT filled other columns](bugs/queries/a-prepared-insert-filled-other-columns.md) | 2027-01-09 | fixed | statements/05 |
| [A prepared INSERT fills a new table's columns](bugs/queries/a-prepared-insert-fills-a-new-tables-columns.md) | 2027-01-09 | fixed | statements/32 |
| [A purge deleted copies that a snapshot needed](bugs/queries/a-purge-deleted-copies-that-a-snapshot-needed.md) | 2027-01-09 | fixed | engines/63 |
| [A purge deleted the copy of an attached file](bugs/queries/a-purge-deleted-the-copy-of-an-attached-file.md) | 2027-01-09 | fixed | catalog/05 |
| [A purge fails a retained snapshot](bugs/queries/a-purge-fails-a-retained-snapshot.md) | 2027-01-09 | fixed | engines/91 |
| [A purge leaves a bound in a busy front's manifest](bugs/queries/a-purge-leaves-a-bound-in-a-busy-fronts-manifest.md) | 2027-01-09 | fixed | engines/95 |
| [A query of a store with a password needs a pin](bugs/queries/a-query-of-a-store-with-a-password-needs-a-pin.md) | 2027-01-09 | fixed | statements/62 |
| [A query of deep lists never ended](bugs/queries/a-query-of-deep-lists-never-ended.md) | 2027-01-09 | fixed | stress/01 |
| [A query outlived its time limit by 2 s](bugs/queries/a-query-outlived-its-time-limit.md) | 2027-01-09 | fixed | K44 |
| [A query waits for minutes while PostgreSQL is down](bugs/queries/a-query-waits-for-minutes-while-postgres-is-down.md) | 2027-01-09 | fixed |  |
| [A rename failed an UPDATE of another column](bugs/queries/a-rename-of-another-column-failed-an-update.md) | 2027-01-09 | fixed | rows/47 |
| [A runner lacked the variable of a password](bugs/queries/a-runner-lacked-the-variable-of-a-password.md) | 2027-01-09 | fixed |  |
| [A runner refuses a list that it read before](bugs/queries/a-runner-refuses-a-list-that-it-read-before.md) | 2027-01-09 | fixed | statements/90 |
| [A runner that froze as it started failed every query](bugs/queries/a-runner-that-froze-as-it-started-failed-every-query.md) | 2027-01-09 | fixed | statements/55 |
| [A second change of schema gets the first one's copies](bugs/queries/a-second-change-of-schema-got-the-first-ones-copies.md) | 2027-01-09 | fixed | engines/56 |
| [A signed patch was masked by the wrong rows](bugs/queries/a-signed-patch-was-masked-by-the-wrong-rows.md) | 2027-01-09 | fixed |  |
| [A star of the changed table was refused](bugs/queries/a-star-of-the-changed-table-was-refused.md) | 2027-01-09 | fixed | statements/78 |
| [A statement gave up behind a slow one](bugs/queries/a-statement-gave-up-behind-a-slow-one.md) | 2027-01-09 | fixed | statements/13 |
| [A statement read a whole corrected row store](bugs/queries/a-statement-read-a-whole-corrected-row-store.md) | 2027-01-09 | fixed |  |
| [A statement that never ran was reported as in doubt](bugs/queries/a-statement-that-never-ran-was-in-doubt.md) | 2027-01-09 | fixed | statements/14 |
| [A statement's nested values were garbled](bugs/queries/a-statements-nested-values-were-garbled.md) | 2027-01-09 | fixed | statements/06, statements/10 |
| [A user's own corrections starved a statement](bugs/catalog/a-users-own-corrections-starved-a-statement.md) | 2027-01-09 | fixed | rows/41 |
| [A whole row included its origin](bugs/queries/a-whole-row-included-its-origin.md) | 2027-01-09 | fixed | statements/02 |
| [ADBC could not run a prepared statement with security](bugs/queries/adbc-could-not-run-a-prepared-statement-with-security.md) | 2027-01-09 | fixed | statements/97 |
| [ADBC runs the text that it prepared before](bugs/queries/adbc-runs-the-text-that-it-prepared-before.md) | 2027-01-09 | a limit | statements/68 |
| [ADBC was refused every prepared statement](bugs/queries/adbc-was-refused-prepared-statements.md) | 2027-01-09 | fixed | statements/11 |
| [ADBC's bulk ingest swapped columns](bugs/queries/adbcs-bulk-ingest-swaps-columns.md) | 2027-01-09 | fixed | statements/69 |
| [An INSERT read several cuts](bugs/queries/an-insert-read-several-cuts.md) | 2027-01-09 | fixed | statements/30, statements/31 |
| [An absent column gets another field's statistics in the front](bugs/queries/an-absent-column-got-another-fields-statistics.md) | 2027-01-09 | fixed | engines/55 |
| [An added list refused PyIceberg a table with a large cache](bugs/queries/an-added-list-refused-pyiceberg-a-large-cache.md) | 2027-01-09 | fixed |  |
| [An attached timestamp of infinity becomes null](bugs/queries/an-attached-timestamp-of-infinity-became-null.md) | 2027-01-09 | fixed | engines/58 |
| [An explicit cast in a macro is refused](bugs/queries/an-explicit-cast-in-a-macro-is-refused.md) | 2027-01-09 | fixed | statements/61 |
| [Changes of schema starved a statement](bugs/workers/schema-changes-starved-a-statement.md) | 2027-01-09 | fixed | outside/07, rows/43 |
| [Flink cut an attached inner time](bugs/queries/flink-cut-an-attached-inner-time.md) | 2027-01-09 | fixed | engines/51 |
| [Flink found another row for a time](bugs/queries/flink-found-another-row-for-a-time.md) | 2027-01-09 | fixed | engines/52 |
| [JDBC binds a date as a number](bugs/queries/a-bound-date-became-a-number-or-a-time.md) | 2027-01-09 | fixed | statements/51 |
| [JDBC bound the day after a skipped midnight](bugs/queries/jdbc-bound-the-day-after-a-skipped-midnight.md) | 2027-01-09 | fixed | statements/08 |
| [JDBC repeats the last batch for an empty one](bugs/queries/jdbc-repeats-a-batch-for-an-empty-one.md) | 2027-01-09 | fixed | statements/07 |
| [JDBC runs a batch without parameters once](bugs/queries/jdbc-runs-a-batch-without-parameters-once.md) | 2027-01-09 | fixed | statements/16 |
| [JDBC saves an update that is run as a query, and reports an error](bugs/queries/jdbc-saves-an-update-that-is-run-as-a-query.md) | 2027-01-09 | fixed | statements/57 |
| [JSON text lost its escapes in an implicit cast](bugs/queries/json-text-lost-its-escapes-in-an-implicit-cast.md) | 2027-01-09 | fixed |  |
| [Long lists in many lanes ended the front](bugs/queries/long-lists-in-many-lanes-ended-the-front.md) | 2027-01-09 | fixed | rows/48 |
| [One hung table stopped the front for all](bugs/queries/one-hung-table-stopped-the-front-for-all.md) | 2027-01-09 | fixed | rows/12 |
| [Overlapping runs of `changes` repeated rows](bugs/queries/overlapping-runs-of-changes-repeated-rows.md) | 2027-01-09 | fixed | rows/10 |
| [Pages of a file overlapped](bugs/queries/pages-of-a-file-overlapped.md) | 2027-01-09 | fixed | statements/04 |
| [Polars fails on a large store's old files](bugs/queries/polars-fails-on-a-large-stores-old-files.md) | 2027-01-09 | open | engines/20 |
| [Prepared statements took every slot](bugs/queries/prepared-statements-took-every-slot.md) | 2027-01-09 | fixed | K39 |
| [PyIceberg and Polars misread files from before a change of schema](bugs/queries/python-readers-misread-earlier-files.md) | 2027-01-09 | open | K12, engines/11, engines/04, engines/06, K43, engines/03 |
| [PyIceberg is refused a busy table for a dead row's null list](bugs/queries/a-busy-table-is-refused-for-a-dead-null-list.md) | 2027-01-09 | fixed | engines/82 |
| [PyIceberg lost -0.0 under IN](bugs/queries/pyiceberg-lost-negative-zero.md) | 2027-01-09 | fixed | engines/10 |
| [PyIceberg misread a large store's old files](bugs/queries/pyiceberg-misread-a-large-stores-old-files.md) | 2027-01-09 | fixed | engines/70 |
| [PyIceberg read a null list or map of structs as empty](bugs/queries/pyiceberg-read-a-null-list-as-empty.md) | 2027-01-09 | fixed | K13, engines/02 |
| [Rows of VALUES changed each other](bugs/queries/rows-of-values-changed-each-other.md) | 2027-01-09 | fixed | statements/03 |
| [Spark could not describe a table in full](bugs/queries/spark-could-not-describe-a-table.md) | 2027-01-09 | fixed | engines/09 |
| [Statements bound as queries](bugs/queries/statements-bound-as-queries.md) | 2027-01-09 | fixed | statements/17, leads/07 |
| [Stock Trino fails on `$entries`](bugs/queries/trino-cannot-list-entries.md) | 2027-01-09 | open | engines/13 |
| [Stock engines keep faults of their own behind the front](bugs/queries/stock-engines-keep-faults-of-their-own.md) | 2027-01-09 | open | engines/05, engines/12, engines/15, K14, engines/16 |
| [The Python client raised an error for a saved commit](bugs/catalog/python-raised-an-error-for-a-saved-commit.md) | 2027-01-09 | fixed | statements/50 |
| [The front failed on a deleted bad record](bugs/queries/the-front-failed-on-a-deleted-bad-record.md) | 2027-01-09 | fixed | K43 |
| [The front refuses a large attached table's field ids](bugs/queries/the-front-refuses-a-large-tables-field-ids.md) | 2027-01-09 | open | engines/71 |
| [The front's copy made an added list empty in PyIceberg](bugs/queries/a-copy-made-an-added-list-empty.md) | 2027-01-09 | fixed |  |
| [The plugins failed on attached codecs](bugs/queries/the-plugins-failed-on-attached-codecs.md) | 2027-01-09 | fixed | engines/50 |
| [The word "from" split a batch](bugs/queries/the-word-from-split-a-batch.md) | 2027-01-09 | fixed | statements/09 |
| [Three more forms lost JSON's escapes](bugs/queries/three-forms-lost-json-escapes.md) | 2027-01-09 | fixed | clients/02, clients/04 |
| [Trino read another attached column](bugs/queries/trino-read-another-attached-column.md) | 2027-01-09 | fixed | engines/59 |
| [Two Python tests shared a table](bugs/queries/two-python-tests-shared-a-table.md) | 2027-01-09 | fixed | K55 |
| [Verify fails a log that returns past its discarded records](bugs/queries/verify-fails-a-log-that-returns-past-its-discard.md) | 2027-01-09 | fixed | engines/81 |
| [Verify reported a gap in a log that returned](bugs/queries/verify-reported-a-gap-in-a-log-that-returned.md) | 2027-01-09 | fixed | core/30 |
| [`changes --parquet` wrote every struct as nulls](bugs/queries/changes-wrote-structs-as-nulls.md) | 2027-01-09 | fixed | newcomer/07 |
| [`changes` did not notice a salvage](bugs/queries/changes-missed-a-salvage.md) | 2027-01-09 | fixed | K10 |
| [`fedcat sql` waited for ever for a silent server](bugs/queries/fedcat-sql-waited-for-a-silent-server.md) | 2027-01-09 | fixed | faults/03 |
| [`verify` failed sound tables](bugs/queries/verify-failed-sound-tables.md) | 2027-01-09 | fixed | rows/18, outside/14, rows/11 |
| [`verify` forgot a detached row store's loss](bugs/queries/verify-forgot-a-detached-row-stores-loss.md) | 2027-01-09 | fixed | core/71 |
| [`verify` passed a table that had lost rows](bugs/queries/verify-passed-lost-rows.md) | 2027-01-09 | fixed | rows/14, leads/06, K21 |
| [A JDBC batch that lost its server counted nothing](bugs/queries/a-jdbc-batch-that-lost-its-server-counted-nothing.md) | 2027-01-10 | fixed |  |
| [JDBC ignored a time limit or a cancellation](bugs/queries/jdbc-ignored-a-time-limit-or-a-cancellation.md) | 2027-01-10 | fixed |  |
| [JDBC misreported nested values and types](bugs/queries/jdbc-misreported-nested-values-and-types.md) | 2027-01-10 | fixed |  |
| [The front answered 500 for a store that was out of reach](bugs/queries/the-front-answered-500-for-a-store-out-of-reach.md) | 2027-01-10 | fixed |  |

## Bugs: recovery

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A catalog that went back erased a lane's last write, and its drop deleted forgotten rows](bugs/recovery/a-catalog-that-went-back-erased-a-lanes-last-write.md) | 2027-01-06 | fixed | A32 |
| [A column that was added again after a restore read the lost column's values](bugs/recovery/a-column-added-again-after-a-restore-read-old-values.md) | 2027-01-06 | fixed | E39 |
| [A column that was added between two restores showed the values of a lost one](bugs/recovery/a-column-added-between-two-restores-showed-lost-values.md) | 2027-01-06 | fixed | N57 |
| [A dropped column stopped a restored lane](bugs/recovery/a-dropped-column-stopped-a-restored-lane.md) | 2027-01-06 | fixed | N6 |
| [A dropped table was never freed after a pool's restart or a restore](bugs/recovery/a-dropped-table-was-never-freed.md) | 2027-01-06 | fixed | E16 |
| [A forgotten table's keep mark stopped a shared log for ever](bugs/recovery/a-forgotten-tables-keep-mark-stayed-for-ever.md) | 2027-01-06 | fixed | N60 |
| [A log that was attached again lost its marks](bugs/recovery/a-log-attached-again-lost-its-marks.md) | 2027-01-06 | fixed | B9 |
| [A lost catalog's note spared the search for copies](bugs/recovery/a-lost-catalogs-note-spared-the-search-for-copies.md) | 2027-01-06 | fixed | N117 |
| [A mover's clock decided whether a restore was safe](bugs/recovery/a-movers-clock-decided-a-restore.md) | 2027-01-06 | fixed | A27 |
| [A publish with the revision 0 erased a lane's revision](bugs/recovery/a-publish-erased-a-lanes-revision.md) | 2027-01-06 | fixed | N61 |
| [A quarantined copy wrote to the original's log](bugs/recovery/a-quarantined-copy-wrote-to-the-originals-log.md) | 2027-01-06 | fixed | B17 |
| [A refused check held the original's log for ever](bugs/recovery/a-refused-check-held-the-originals-log.md) | 2027-01-06 | fixed | E17 |
| [A repeated ingest skipped rows after a restore](bugs/recovery/a-repeated-ingest-skipped-rows-after-a-restore.md) | 2027-01-06 | fixed | A7 |
| [A restore was hidden from readers](bugs/recovery/a-restore-was-hidden-from-readers.md) | 2027-01-06 | fixed | B21 |
| [A restored column read the values of its successor](bugs/recovery/a-restored-column-read-its-successors-values.md) | 2027-01-06 | fixed | N104 |
| [A restored copy freed the original's dropped table](bugs/recovery/a-trial-copy-freed-the-originals-dropped-table.md) | 2027-01-06 | fixed | N114 |
| [A salvage called a broken log sound](bugs/recovery/a-salvage-called-a-broken-log-sound.md) | 2027-01-06 | fixed | N37 |
| [A salvage called a log with a hole sound](bugs/recovery/a-salvage-called-a-log-with-a-hole-sound.md) | 2027-01-06 | fixed | N54 |
| [A salvage doubled the rows of a renamed log](bugs/recovery/a-salvage-doubled-the-rows-of-a-renamed-log.md) | 2027-01-06 | fixed | N36 |
| [A salvage doubled the rows of a renamed log that had lost a column](bugs/recovery/a-salvage-doubled-rows-that-had-lost-a-column.md) | 2027-01-06 | fixed | N55 |
| [A salvage emptied a column whose values the log still had](bugs/recovery/a-salvage-emptied-a-column-that-the-log-had.md) | 2027-01-06 | fixed | N58 |
| [A salvage erased a saved write](bugs/recovery/a-salvage-erased-a-saved-write.md) | 2027-01-06 | fixed | A17 |
| [A salvage gave up records that could be read](bugs/recovery/a-salvage-gave-up-records-that-could-be-read.md) | 2027-01-06 | fixed | N35 |
| [A salvage let the collector free the last copy of a lost file's rows](bugs/recovery/a-salvage-let-the-collector-free-the-last-copy.md) | 2027-01-06 | fixed | N34 |
| [A salvage missed the lanes that a row store was given after the backup](bugs/recovery/a-salvage-missed-lanes-added-after-the-backup.md) | 2027-01-06 | fixed | N58 |
| [A salvage preferred a record to its corrected row in a second file store](bugs/recovery/a-salvage-undid-a-correction-in-a-second-file-store.md) | 2027-01-06 | fixed | N56 |
| [A salvage took a former log's rows for records of the present one](bugs/recovery/a-salvage-left-out-a-former-logs-rows.md) | 2027-01-06 | fixed | N58 |
| [A salvage took another restore's rows for its own](bugs/recovery/a-salvage-took-another-restores-rows.md) | 2027-01-06 | fixed | N59 |
| [A second restore nulled a column that the first had saved](bugs/recovery/a-second-restore-nulled-a-column.md) | 2027-01-06 | fixed | N116 |
| [A second restore of one backup got no row back](bugs/recovery/a-second-restore-of-one-backup-got-no-row-back.md) | 2027-01-06 | fixed | N59 |
| [A table that was lifted first trimmed the rows of one in quarantine](bugs/recovery/a-lifted-table-trimmed-a-quarantined-tables-rows.md) | 2027-01-06 | fixed | N17 |
| [A trial copy's new table trimmed the original's rows](bugs/recovery/a-trial-copys-new-table-trimmed-the-originals-rows.md) | 2027-01-06 | fixed | N18 |
| [After a restore, a row store refused every writer](bugs/recovery/a-restored-row-store-refused-every-writer.md) | 2027-01-06 | fixed | E7 |
| [After a restore, the collector deleted the only copy of later rows](bugs/recovery/a-restore-deleted-later-rows.md) | 2027-01-06 | fixed | A16 |
| [After a restore, the collector trimmed the only copy of a later column](bugs/recovery/a-restore-let-the-collector-trim-a-later-column.md) | 2027-01-06 | fixed | A30 |
| [After a row store was salvaged, the collector trimmed the log that had its rows](bugs/recovery/a-salvaged-row-stores-log-was-trimmed.md) | 2027-01-06 | fixed | A34 |
| [An old backup brought back no row, and one lost file ended a table](bugs/recovery/an-old-backup-brought-back-no-row.md) | 2027-01-06 | fixed | A24 |
| [An upgraded table moved its first rows into an unmounted disk](bugs/recovery/an-upgraded-table-moved-rows-into-an-unmounted-disk.md) | 2027-01-06 | fixed | N61 |
| [Checking an older backup spoiled the salvage of a newer one](bugs/recovery/checking-an-older-backup-spoiled-a-newer-one.md) | 2027-01-06 | fixed | N59 |
| [Dropping a salvaged table freed the last copy of its lost rows](bugs/recovery/a-drop-freed-what-a-salvage-had-kept.md) | 2027-01-06 | fixed | N52 |
| [Replacing every column refused a hand-off](bugs/recovery/replacing-every-column-refused-a-hand-off.md) | 2027-01-06 | fixed | E29 |
| [The check of a backup dropped a column](bugs/recovery/a-check-dropped-a-column.md) | 2027-01-06 | fixed | A14 |
| [The documented way out of a truncated log skipped new records](bugs/recovery/the-way-out-of-a-truncation-skipped-new-records.md) | 2027-01-06 | fixed | A23 |
| [The old catalog's collector deleted the restored catalog's rows](bugs/recovery/the-old-collector-deleted-restored-rows.md) | 2027-01-06 | fixed | A15 |
| [Two stagings shared a revision](bugs/recovery/two-stagings-shared-a-revision.md) | 2027-01-06 | fixed | B28 |
| [`verify` counted the positions that a log had skipped as lost rows](bugs/recovery/verify-counted-skipped-positions-as-lost.md) | 2027-01-06 | fixed | N61 |
| [A check advised discarding a log that a salvage needed](bugs/recovery/a-check-advised-discarding-a-log.md) | 2027-01-07 | fixed | N173 |
| [A collected column stopped a salvage](bugs/recovery/a-collected-column-stopped-a-salvage.md) | 2027-01-07 | fixed | N172 |
| [A column showed what the restore of an older backup wrote under its id](bugs/recovery/a-column-showed-an-older-restores-values.md) | 2027-01-07 | fixed | N174 |
| [A failback revived rows that were given up](bugs/recovery/a-failback-revived-rows-that-were-given-up.md) | 2027-01-07 | fixed | N216 |
| [A forced salvage doubled rows](bugs/recovery/a-forced-salvage-doubled-rows.md) | 2027-01-07 | fixed | N247, N250 |
| [A long record stops a salvage that does not need it](bugs/recovery/a-long-record-stops-a-salvage.md) | 2027-01-07 | fixed | N249 |
| [A relocated store lacked the marker that its backup knew](bugs/recovery/a-relocated-store-lacked-the-backups-marker.md) | 2027-01-07 | fixed | N243 |
| [A relocation ended what a salvage kept](bugs/recovery/a-relocation-ended-what-a-salvage-kept.md) | 2027-01-07 | fixed | N192 |
| [A remapped new column showed a lost column's values](bugs/recovery/a-remapped-new-column-showed-a-lost-ones-values.md) | 2027-01-07 | fixed | N225 |
| [A salvage brought nothing back from a detached log](bugs/recovery/a-salvage-brought-nothing-back-from-a-detached-log.md) | 2027-01-07 | fixed | N240 |
| [A salvage doubled rows after a remap](bugs/recovery/a-salvage-doubled-rows-after-a-remap.md) | 2027-01-07 | fixed | B47 |
| [A salvage left nulls that the log could fill](bugs/recovery/a-salvage-left-nulls-that-the-log-could-fill.md) | 2027-01-07 | fixed | N176 |
| [A salvage left out what the restore of an older backup had moved](bugs/recovery/a-salvage-left-out-what-an-older-restore-moved.md) | 2027-01-07 | fixed | N177 |
| [A salvage left rows to a log that had gone back and grown again](bugs/recovery/a-salvage-left-rows-to-a-log-that-had-grown-again.md) | 2027-01-07 | fixed | N190 |
| [A salvage left rows to a log that lacked them](bugs/recovery/a-salvage-left-rows-to-a-log-that-lacked-them.md) | 2027-01-07 | fixed | N165 |
| [A salvage missed a field that came after its backup](bugs/recovery/a-salvage-missed-a-field-that-came-after-its-backup.md) | 2027-01-07 | fixed | N227 |
| [A salvage missed a log that was relocated after its backup](bugs/recovery/a-salvage-missed-a-relocated-log.md) | 2027-01-07 | fixed | N241 |
| [A salvage missed a store that came after its backup](bugs/recovery/a-salvage-missed-a-store-that-came-after-its-backup.md) | 2027-01-07 | fixed | A36 |
| [A salvage nulled a column when two lost catalogs had each dropped one](bugs/recovery/two-lost-catalogs-each-dropped-a-column.md) | 2027-01-07 | fixed | N120 |
| [A salvage revived the lost catalog's rows](bugs/recovery/a-salvage-revived-the-lost-catalogs-rows.md) | 2027-01-07 | fixed | N178 |
| [A salvage rounded a float that was widened after the backup](bugs/recovery/a-salvage-rounded-a-widened-float.md) | 2027-01-07 | fixed | N171 |
| [A salvage took a snapshot from before a loss](bugs/recovery/a-salvage-took-a-snapshot-from-before-a-loss.md) | 2027-01-07 | fixed | N175 |
| [A salvage undid corrections from before its backup](bugs/recovery/a-salvage-undid-corrections-from-before-its-backup.md) | 2027-01-07 | fixed | B50 |
| [A salvage was refused on an emptied partition](bugs/recovery/a-salvage-was-refused-on-an-emptied-partition.md) | 2027-01-07 | fixed | N164 |
| [A salvage was stuck after two other salvages](bugs/recovery/a-salvage-was-stuck-after-two-other-salvages.md) | 2027-01-07 | fixed | N179 |
| [A second restore lets a write strand rows](bugs/recovery/a-second-restore-lets-a-write-strand-rows.md) | 2027-01-07 | fixed | N248 |
| [A second salvage doubled rows](bugs/recovery/a-second-salvage-doubled-rows.md) | 2027-01-07 | fixed | B51 |
| [A sound backup was called damaged](bugs/recovery/a-sound-backup-was-called-damaged.md) | 2027-01-07 | fixed | N184 |
| [A widening showed another column's values](bugs/recovery/a-widening-showed-another-columns-values.md) | 2027-01-07 | fixed | N121 |
| [A write came before the salvage of a new lane](bugs/recovery/a-write-came-before-the-salvage-of-a-new-lane.md) | 2027-01-07 | fixed | N166 |
| [Nothing says which column a producer meant](bugs/recovery/nothing-says-which-column-a-producer-meant.md) | 2027-01-07 | fixed | B48 |
| [The documents said to delete metadata that was in use](bugs/recovery/the-documents-said-to-delete-metadata-in-use.md) | 2027-01-07 | fixed | N161 |
| [Three finds of the last check](bugs/recovery/three-finds-of-the-last-check.md) | 2027-01-07 | fixed | N251, N252, N253 |
| [Writers did not wait for a salvage](bugs/recovery/writers-did-not-wait-for-a-salvage.md) | 2027-01-07 | fixed | N244, N245, N246 |
| [A salvage revived deleted rows](bugs/recovery/a-salvage-revived-deleted-rows.md) | 2027-01-08 | fixed |  |
| [A truncated lane that was attached again revived its dead rows](bugs/recovery/a-truncated-lane-revived-dead-rows.md) | 2027-01-08 | fixed | N255 |
| [An export doubled a row that had been ingested again](bugs/recovery/an-export-doubled-a-row-that-was-ingested-again.md) | 2027-01-08 | fixed |  |
| [An export gave a value under another backup's column](bugs/recovery/an-export-named-another-backups-column.md) | 2027-01-08 | fixed |  |
| [An upgrade by backup lost later writes](bugs/recovery/an-upgrade-by-backup-lost-later-writes.md) | 2027-01-08 | fixed |  |
| [A catalog that went back over a relocation went on at the old location](bugs/recovery/a-forgotten-relocation-went-unnoticed.md) | 2027-01-09 | fixed | recovery/05 |
| [A catalog that went back stops its backups](bugs/recovery/a-catalog-that-went-back-stops-its-backups.md) | 2027-01-09 | fixed | recovery/69 |
| [A change after the last backup of format 8 was lost](bugs/recovery/a-change-after-the-last-backup-of-format-8-was-lost.md) | 2027-01-09 | fixed | core/08, K5 |
| [A change of the definition hid a forgotten relocation](bugs/recovery/a-change-of-definition-hid-a-forgotten-relocation.md) | 2027-01-09 | fixed | recovery/85 |
| [A collector keeps what a salvage has discarded](bugs/recovery/a-collector-keeps-what-a-salvage-has-discarded.md) | 2027-01-09 | fixed | recovery/87 |
| [A collector trimmed a table that had just arrived](bugs/recovery/a-collector-trimmed-a-table-that-had-just-arrived.md) | 2027-01-09 | fixed | operator/01 |
| [A damaged file of graves stopped a table despite its twin](bugs/recovery/a-damaged-file-of-graves-stopped-a-table-despite-its-twin.md) | 2027-01-09 | fixed | keyed/37 |
| [A detached log is compared under the wrong keys](bugs/recovery/a-detached-log-is-compared-under-the-wrong-keys.md) | 2027-01-09 | fixed | recovery/72 |
| [A discard deletes a lost table's bad records](bugs/recovery/a-discard-deletes-a-lost-tables-bad-records.md) | 2027-01-09 | fixed | recovery/88 |
| [A discard hides a new log's lost rows](bugs/recovery/a-discard-hides-a-new-logs-lost-rows.md) | 2027-01-09 | fixed | recovery/76 |
| [A discard leaves files from before a lost relocation](bugs/recovery/a-discard-leaves-files-from-before-a-lost-relocation.md) | 2027-01-09 | fixed | recovery/78 |
| [A discard left a lost table's files at a former location](bugs/recovery/a-discard-left-a-lost-tables-files-at-a-former-location.md) | 2027-01-09 | fixed | operator/06 |
| [A discard overlooked a store that was attached again](bugs/recovery/discard-overlooks-a-store-that-is-attached-again.md) | 2027-01-09 | fixed | recovery/68 |
| [A discard refused the export's number](bugs/recovery/a-discard-refused-the-exports-number.md) | 2027-01-09 | fixed |  |
| [A discard while a log is detached is forgotten once it returns](bugs/recovery/a-discard-while-a-log-is-detached-is-forgotten.md) | 2027-01-09 | fixed | leads/97, leads/45 |
| [A discarded copy hid a later loss](bugs/recovery/a-discarded-copy-hid-a-later-loss.md) | 2027-01-09 | fixed |  |
| [A drop freed the bad records that a restore had kept](bugs/recovery/a-drop-freed-bad-records-that-a-restore-kept.md) | 2027-01-09 | fixed | leads/12 |
| [A drop in quarantine hides the later rows](bugs/recovery/a-drop-in-quarantine-hides-the-later-rows.md) | 2027-01-09 | fixed | leads/68 |
| [A field that a salvage had forgotten read as null under a later backup](bugs/recovery/a-field-that-a-salvage-forgot-read-as-null.md) | 2027-01-09 | fixed | simulation/2 |
| [A first backup with `--copy` made no notices necessary](bugs/recovery/a-casual-copy-made-no-notices-necessary.md) | 2027-01-09 | fixed | recovery/18 |
| [A former location was never freed after a restore](bugs/recovery/a-former-location-was-never-freed-after-a-restore.md) | 2027-01-09 | fixed | recovery/21 |
| [A keyed table dropped the export's missing rows](bugs/recovery/a-keyed-table-drops-the-exports-missing-rows.md) | 2027-01-09 | fixed | recovery/61 |
| [A later record stood in for its own update](bugs/recovery/a-later-record-stood-in-for-its-own-update.md) | 2027-01-09 | fixed |  |
| [A later store with a relative location is in no export](bugs/recovery/a-later-store-with-a-relative-location-is-in-no-export.md) | 2027-01-09 | fixed | inputs/95 |
| [A later table with relative locations is in no export](bugs/recovery/a-later-table-with-relative-locations-is-in-no-export.md) | 2027-01-09 | fixed | recovery/98, operator/31, operator/32 |
| [A later table's bad record was listed twice](bugs/recovery/a-later-tables-bad-record-was-listed-twice.md) | 2027-01-09 | fixed |  |
| [A log was kept anew after its discard](bugs/recovery/a-log-was-kept-anew-after-its-discard.md) | 2027-01-09 | fixed | operator/05 |
| [A lost column's values went to a column that is named like its field](bugs/recovery/a-lost-field-filled-a-column-of-its-name.md) | 2027-01-09 | fixed |  |
| [A lost copy of a dead file is not written again](bugs/recovery/a-lost-twin-is-not-written-again.md) | 2027-01-09 | fixed | leads/40, leads/46 |
| [A lost load hides an earlier release's discard](bugs/recovery/a-lost-load-hides-an-earlier-releases-discard.md) | 2027-01-09 | fixed | recovery/59 |
| [A lost table's attached store is in no export](bugs/recovery/a-lost-tables-attached-store-is-in-no-export.md) | 2027-01-09 | fixed | recovery/88 |
| [A lost table's deaths were in no export, and its rows in none after a second restore](bugs/recovery/a-lost-tables-rows-and-deaths-were-missed.md) | 2027-01-09 | fixed | recovery/41, recovery/43 |
| [A purge does not name a salvaged row's record](bugs/recovery/a-purge-does-not-name-a-salvaged-rows-record.md) | 2027-01-09 | fixed | outside/97 |
| [A purge ends while the former metadata is needed](bugs/recovery/a-purge-ends-while-the-former-metadata-is-needed.md) | 2027-01-09 | fixed | recovery/73 |
| [A purge passed a kept file that had the row](bugs/recovery/a-purge-passed-a-kept-file.md) | 2027-01-09 | fixed | recovery/44 |
| [A purge passed rows that a restore kept](bugs/recovery/purge-passes-rows-that-a-restore-keeps.md) | 2027-01-09 | fixed | recovery/65 |
| [A purge passes a corrected row in a kept file](bugs/recovery/a-purge-passes-a-corrected-row-in-a-kept-file.md) | 2027-01-09 | fixed | leads/99 |
| [A purge passes a lost table's kept files](bugs/recovery/a-purge-passes-a-lost-tables-kept-files.md) | 2027-01-09 | fixed | recovery/95 |
| [A purge succeeds on a catalog that went back](bugs/recovery/a-purge-succeeds-on-a-catalog-that-went-back.md) | 2027-01-09 | fixed | leads/95 |
| [A relocated later table was in no export](bugs/recovery/a-relocated-later-table-was-in-no-export.md) | 2027-01-09 | fixed | operator/08 |
| [A relocated log is kept for a corrected row](bugs/recovery/a-relocated-log-is-kept-for-a-corrected-row.md) | 2027-01-09 | fixed | recovery/71 |
| [A relocation leaves a lost table's rows behind](bugs/recovery/a-relocation-leaves-a-lost-tables-rows-behind.md) | 2027-01-09 | fixed | recovery/97 |
| [A relocation left a hold on a shared log](bugs/recovery/a-relocation-leaves-a-hold-on-a-shared-log.md) | 2027-01-09 | fixed | leads/65 |
| [A relocation left a log's unpublished records behind](bugs/recovery/relocating-a-restored-log-loses-its-later-records.md) | 2027-01-09 | fixed | recovery/62 |
| [A relocation took a copy without the kept rows, or without some data files](bugs/recovery/a-relocation-took-an-incomplete-copy.md) | 2027-01-09 | fixed | recovery/17, recovery/28 |
| [A renderer dropped a lost row's last copy](bugs/recovery/a-renderer-dropped-a-lost-rows-last-copy.md) | 2027-01-09 | fixed |  |
| [A repeated ingest doubled a later table's rows](bugs/recovery/a-repeated-ingest-doubles-a-later-tables-rows.md) | 2027-01-09 | fixed | recovery/93 |
| [A repeated ingest doubles rows after a restore](bugs/recovery/a-repeated-ingest-doubles-rows-after-a-restore.md) | 2027-01-09 | fixed | leads/62 |
| [A repeated load revives a deleted row unnoticed](bugs/recovery/a-repeated-load-revives-a-deleted-row-unnoticed.md) | 2027-01-09 | fixed | recovery/99 |
| [A repeated relocation put confirmed deletions in doubt](bugs/recovery/a-repeated-relocation-put-deletions-in-doubt.md) | 2027-01-09 | fixed | recovery/46 |
| [A restore kept what a salvage had discarded](bugs/recovery/a-restore-kept-what-a-salvage-had-discarded.md) | 2027-01-09 | fixed |  |
| [A restored copy shut out an idle catalog](bugs/recovery/a-restored-copy-shut-out-an-idle-catalog.md) | 2027-01-09 | fixed | recovery/35, K42 |
| [A restored table's log could not be relocated](bugs/recovery/a-restored-tables-log-could-not-be-relocated.md) | 2027-01-09 | fixed | operator/30 |
| [A salvage gives up rows that the cache still has](bugs/recovery/salvage-gives-up-rows-that-the-cache-still-has.md) | 2027-01-09 | fixed | leads/60 |
| [A salvage passes over rows cached before a widening](bugs/recovery/a-salvage-passes-over-rows-cached-before-a-widening.md) | 2027-01-09 | fixed | recovery/75 |
| [A salvage stopped the loads of a table without a log](bugs/recovery/a-salvage-stops-the-loads-of-a-table-without-a-log.md) | 2027-01-09 | fixed | recovery/94 |
| [A salvage that had to set a record aside failed on the snapshot that it was giving up](bugs/recovery/a-salvage-could-not-set-records-aside.md) | 2027-01-09 | fixed | simulation/20 |
| [A second change of schema makes sound copies seem altered](bugs/recovery/a-second-change-of-schema-makes-sound-copies-seem-altered.md) | 2027-01-09 | fixed | recovery/70 |
| [A second restore exports discarded rows again](bugs/recovery/a-second-restore-exports-discarded-rows-again.md) | 2027-01-09 | fixed | recovery/96 |
| [A second salvage calls equal rows `other`](bugs/recovery/a-second-salvage-calls-equal-rows-other.md) | 2027-01-09 | fixed | recovery/86 |
| [A second salvage exported discarded rows again](bugs/recovery/a-second-salvage-exported-discarded-rows.md) | 2027-01-09 | fixed | recovery/36 |
| [A store's unmounted former location counted as empty](bugs/recovery/an-unmounted-former-location-counted-as-empty.md) | 2027-01-09 | fixed | recovery/08, recovery/09 |
| [A table that a restore lost held its log for ever](bugs/recovery/a-table-that-a-restore-lost-holds-its-log-for-ever.md) | 2027-01-09 | fixed | leads/64 |
| [A table that an earlier release created after its backup was in no export](bugs/recovery/a-later-table-of-an-earlier-release-is-in-no-export.md) | 2027-01-09 | fixed |  |
| [After a salvage, a repeated load added nothing](bugs/recovery/a-load-after-a-salvage-was-skipped.md) | 2027-01-09 | fixed | recovery/22 |
| [After a salvage, the export offered records that the table never had](bugs/recovery/export-calls-records-missing-that-the-table-never-had.md) | 2027-01-09 | fixed | recovery/66 |
| [An earlier client that moved bad records left their receipts behind](bugs/recovery/an-earlier-client-left-receipts-behind.md) | 2027-01-09 | fixed | recovery/40 |
| [An earlier collector leaves a dropped reader listed](bugs/recovery/an-earlier-collector-leaves-a-dropped-reader-listed.md) | 2027-01-09 | fixed | recovery/74 |
| [An earlier release's check passes over a notice](bugs/recovery/an-earlier-check-passes-over-a-notice.md) | 2027-01-09 | fixed | core/60 |
| [An earlier release's discard gives rows up uncounted](bugs/recovery/an-earlier-discard-gives-rows-up-uncounted.md) | 2027-01-09 | fixed | core/61 |
| [An earlier release's lost file fills another column](bugs/recovery/an-earlier-releases-lost-file-fills-another-column.md) | 2027-01-09 | fixed | leads/98 |
| [An earlier release's second table of a name is in no export](bugs/recovery/an-earlier-releases-second-table-of-a-name-is-in-no-export.md) | 2027-01-09 | fixed | leads/96 |
| [An emptied voter backed up into an empty mount point](bugs/recovery/an-emptied-voter-backed-up-into-an-empty-mount-point.md) | 2027-01-09 | fixed |  |
| [An export by id has a moved row twice](bugs/recovery/an-export-by-id-has-a-moved-row-twice.md) | 2027-01-09 | fixed | inputs/96 |
| [An export called a row missing that a record had deleted](bugs/recovery/an-export-revived-a-row-that-a-record-had-deleted.md) | 2027-01-09 | fixed | keyed/12 |
| [An export confuses a row store's new rows with lost ones](bugs/recovery/export-confuses-a-row-stores-new-rows-with-lost-ones.md) | 2027-01-09 | fixed | leads/61 |
| [An export takes an unmounted row store for empty](bugs/recovery/export-takes-an-unmounted-row-store-for-empty.md) | 2027-01-09 | fixed | leads/67 |
| [An old backup lacked both copies of a dead file](bugs/recovery/an-old-backup-lacked-both-copies-of-a-dead-file.md) | 2027-01-09 | fixed |  |
| [Backups go into an empty mount point](bugs/recovery/backups-go-into-an-empty-mount-point.md) | 2027-01-09 | fixed | leads/63 |
| [Export revives a later table's dropped column](bugs/recovery/export-revives-a-later-tables-dropped-column.md) | 2027-01-09 | fixed | recovery/42 |
| [Holds that were put back forgot another catalog's table](bugs/recovery/holds-that-were-put-back-forgot-a-table.md) | 2027-01-09 | fixed | recovery/25, recovery/33, recovery/34, operator/33, recovery/57 |
| [Lost bad records passed every check, and a relocation left them behind](bugs/recovery/lost-bad-records-passed-every-check.md) | 2027-01-09 | fixed | recovery/16, recovery/20, K4 |
| [Lost graves made a salvage double keys](bugs/recovery/lost-graves-made-a-salvage-double-keys.md) | 2027-01-09 | fixed | keyed/23 |
| [No command shows a later bad record](bugs/recovery/no-command-shows-a-later-bad-record.md) | 2027-01-09 | fixed | recovery/89 |
| [One lost dead file lost the table](bugs/recovery/one-lost-dead-file-lost-the-table.md) | 2027-01-09 | fixed | recovery/32, K2 |
| [Rows that were published after their discard are not missing](bugs/recovery/rows-that-were-published-after-their-discard-are-not-missing.md) | 2027-01-09 | fixed | recovery/77 |
| [The export applied deaths to other rows of the same origin](bugs/recovery/the-export-applied-deaths-across-a-restore.md) | 2027-01-09 | fixed | recovery/10, recovery/11 |
| [The export believed a deletion that was never saved](bugs/recovery/the-export-believed-a-deletion-that-was-never-saved.md) | 2027-01-09 | fixed |  |
| [The export called a new log's live row deleted](bugs/recovery/the-export-called-a-new-logs-row-deleted.md) | 2027-01-09 | fixed | recovery/49 |
| [The export called a replayed key deleted](bugs/recovery/the-export-called-a-replayed-key-deleted.md) | 2027-01-09 | fixed |  |
| [The export called an updated row deleted](bugs/recovery/the-export-called-an-updated-row-deleted.md) | 2027-01-09 | fixed | recovery/30 |
| [The export could not tell which edits had been saved](bugs/recovery/the-export-could-not-tell-which-edits-were-saved.md) | 2027-01-09 | fixed | recovery/12, recovery/13, recovery/14, recovery/15, recovery/29, leads/08 |
| [The export doubled a record that waited for a widening](bugs/recovery/export-doubles-a-record-that-needs-a-widening.md) | 2027-01-09 | fixed | recovery/63 |
| [The export gave a dropped column's values to a new column of its name](bugs/recovery/export-puts-a-dropped-columns-values-in-a-new-one.md) | 2027-01-09 | fixed | recovery/64 |
| [The export misjudged a load that was repeated after the restore](bugs/recovery/the-export-misjudged-a-repeated-load.md) | 2027-01-09 | fixed | recovery/47, recovery/48 |
| [The export read kept records by a mapping that they never had](bugs/recovery/the-export-read-old-records-by-the-present-mapping.md) | 2027-01-09 | fixed | recovery/06, recovery/07 |
| [The export undid a correction to null](bugs/recovery/export-undoes-a-correction-to-null.md) | 2027-01-09 | fixed | recovery/60 |
| [The export withholds updated rows without a key](bugs/recovery/the-export-withholds-updated-rows-without-a-key.md) | 2027-01-09 | fixed | recovery/91 |
| [The guide to purges said to erase metadata that the table needs](bugs/recovery/the-guide-to-purges-said-to-erase-needed-metadata.md) | 2027-01-09 | fixed | recovery/45 |
| [The health hid a quarantine](bugs/recovery/the-health-hid-a-quarantine.md) | 2027-01-09 | fixed | newcomer/04 |
| [The rows of a later table without a file store are in no export](bugs/recovery/a-later-table-without-files-is-in-no-export.md) | 2027-01-09 | fixed | recovery/86 |
| [The rows of a table that was created after the backup were in no export](bugs/recovery/a-table-from-after-the-backup-was-in-no-export.md) | 2027-01-09 | fixed | newcomer/03 |
| [Verify refuses a table in quarantine](bugs/recovery/verify-refuses-a-table-in-quarantine.md) | 2027-01-09 | fixed | recovery/92 |
| [`backup check` missed a living catalog's ingests into the log](bugs/recovery/check-passes-a-log-that-the-old-catalog-still-writes.md) | 2027-01-09 | fixed | recovery/67 |
| [`backup check` passed a reused key whose notice was lost with the holds](bugs/recovery/a-notice-was-lost-with-the-holds.md) | 2027-01-09 | fixed | recovery/19, K20 |
| [`backup check` stopped reading a lane at a record that did not fit](bugs/recovery/the-check-stopped-at-a-bad-record.md) | 2027-01-09 | fixed | recovery/27 |
| [`fedcat up --restore` moved rows before their columns could be added again](bugs/recovery/up-moved-restored-rows-too-early.md) | 2027-01-09 | fixed | newcomer/05 |
| [`fedcat up` on running nodes took no backups](bugs/recovery/up-took-no-backups-on-running-nodes.md) | 2027-01-09 | fixed | newcomer/01 |
| [`verify` passes a catalog that went back](bugs/recovery/verify-passes-a-catalog-that-went-back.md) | 2027-01-09 | fixed | recovery/87 |
| [A restored key that looks like a format was not listed](bugs/recovery/a-restored-key-that-looks-like-a-format-was-not-listed.md) | 2027-01-10 | fixed | recovery/84 |

## Bugs: security

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A JWT with many groups was refused](bugs/security/a-jwt-with-many-groups-was-refused.md) | 2027-01-06 | fixed | E23 |
| [A raced link had SQLite delete another lane's rows](bugs/security/a-raced-link-deleted-another-lanes-rows.md) | 2027-01-06 | fixed | C21 |
| [A raced link had SQLite delete the rows of a lane with plain names](bugs/security/a-raced-link-deleted-a-plain-lanes-rows.md) | 2027-01-06 | fixed | C21 |
| [A read replica's certificate was sent the operator's key](bugs/security/a-replicas-certificate-was-sent-the-operators-key.md) | 2027-01-06 | fixed | C22 |
| [A refusal showed another table's location](bugs/security/a-refusal-showed-another-tables-location.md) | 2027-01-06 | fixed | C14 |
| [A replica's certificate was as good as the operator's key](bugs/security/a-replicas-certificate-was-as-good-as-the-operators-key.md) | 2027-01-06 | fixed | C12 |
| [A restore revived revoked keys and grants unasked](bugs/security/a-restore-revived-keys-and-grants.md) | 2027-01-06 | fixed | C7 |
| [A schema registry's password reached readers](bugs/security/registry-password-reached-readers.md) | 2027-01-06 | fixed | C13 |
| [A single worker copied another tenant's log](bugs/security/single-workers-opened-any-store.md) | 2027-01-06 | fixed | C20 |
| [A step of the clock kept a withdrawn key](bugs/security/a-step-of-the-clock-kept-a-withdrawn-key.md) | 2027-01-06 | fixed | C16 |
| [A tenant's links were followed](bugs/security/a-tenants-links-were-followed.md) | 2027-01-06 | fixed | C3 |
| [An id that the budget had pushed out applied again](bugs/security/an-evicted-id-applied-again.md) | 2027-01-06 | fixed | N9 |
| [Another tenant's troubled tables hid one's own](bugs/security/another-tenants-troubled-tables-hid-ones-own.md) | 2027-01-06 | fixed | B24 |
| [Any reader's pin stopped all collection](bugs/security/any-reader-stopped-all-collection.md) | 2027-01-06 | fixed | C10 |
| [Any writer could report a table healthy](bugs/security/any-writer-could-report-a-table-healthy.md) | 2027-01-06 | fixed | C15 |
| [Dropped sources and pins were in no budget](bugs/security/dropped-sources-and-pins-were-in-no-budget.md) | 2027-01-06 | fixed | C17 |
| [Every user of the machine could read spilled rows and a node's data](bugs/security/other-users-could-read-spilled-rows.md) | 2027-01-06 | fixed | C11 |
| [One query ended the SQL server, held its slots for hours, or took 30 times its memory](bugs/security/one-query-ended-the-sql-server.md) | 2027-01-06 | fixed | C8 |
| [One small commit ended every voter](bugs/security/one-small-commit-ended-every-voter.md) | 2027-01-06 | fixed | C4 |
| [One table's writer took its neighbours' claims](bugs/security/one-tables-writer-took-its-neighbours-claims.md) | 2027-01-06 | fixed | C18 |
| [One tenant used up what all share](bugs/security/one-tenant-used-up-what-all-share.md) | 2027-01-06 | fixed | C9 |
| [One tenant's commits got everybody's pins refused](bugs/security/one-tenants-commits-refused-everybodys-pins.md) | 2027-01-06 | fixed | C19 |
| [One tenant's unread rows stopped all others' large rows](bugs/security/unread-rows-stopped-other-tenants-large-rows.md) | 2027-01-06 | fixed | N26 |
| [Shared processes opened any store that a tenant named](bugs/security/shared-processes-opened-any-store.md) | 2027-01-06 | fixed | C2 |
| [Strangers took a voter's open files, and wedged the SQL server](bugs/security/strangers-took-a-voters-open-files.md) | 2027-01-06 | fixed | C6 |
| [The SQL server handed out its freed memory](bugs/security/the-sql-server-handed-out-freed-memory.md) | 2027-01-06 | fixed | C1 |
| [The writer of one table used up the history and the grants of its namespace](bugs/security/the-writer-of-one-table-used-up-its-namespaces-history.md) | 2027-01-06 | fixed | C23 |
| [Wide tables ended every voter](bugs/security/wide-tables-ended-every-voter.md) | 2027-01-06 | fixed | C5 |
| [A JWT outlived the key that signed it](bugs/security/a-jwt-outlived-the-key-that-signed-it.md) | 2027-01-07 | fixed | N153 |
| [A former reader stopped the trimming of another tenant's log](bugs/security/a-former-reader-stopped-the-trimming-of-a-log.md) | 2027-01-07 | fixed | C24 |
| [Each change of credentials left a store's client open](bugs/security/changed-credentials-left-a-client-open.md) | 2027-01-07 | fixed | N135 |
| [One tenant filled the front's heap](bugs/security/one-tenant-filled-the-fronts-heap.md) | 2027-01-07 | fixed | N160 |
| [A former reader stopped the trimming of another tenant's log](bugs/security/a-former-reader-stopped-a-logs-trimming.md) | 2027-01-09 | fixed | security/20 |
| [A long row of a row store ended the front](bugs/security/a-long-row-of-a-row-store-ended-the-front.md) | 2027-01-09 | fixed | queries/94 |
| [A pool's key redefined a followed source](bugs/security/a-pools-key-redefined-a-followed-source.md) | 2027-01-09 | fixed | core/06 |
| [A principal kept a SQL server starting runners](bugs/security/a-principal-kept-a-sql-server-starting-runners.md) | 2027-01-09 | fixed | K26 |
| [A principal used up another's request id](bugs/security/a-principal-used-up-anothers-request-id.md) | 2027-01-09 | fixed | suspects/55, suspects/18, K27 |
| [A principal's large writes slowed the others](bugs/security/a-principals-large-writes-slowed-the-others.md) | 2027-01-09 | fixed | suspects/60 |
| [A purge left a SQL server's copy](bugs/security/a-purge-left-a-sql-servers-copy.md) | 2027-01-09 | fixed | rows/20, K47 |
| [A runner had all the server's secrets](bugs/security/a-runner-had-all-the-servers-secrets.md) | 2027-01-09 | fixed | suspects/20, K28 |
| [A statement stored rows from a forged cache](bugs/security/a-statement-stored-rows-from-a-forged-cache.md) | 2027-01-09 | fixed | core/04, K24 |
| [A tenant used the pool's credential for a lake](bugs/security/a-tenant-used-the-pools-credential-for-a-lake.md) | 2027-01-09 | fixed | core/07 |
| [A tenant's pipe blocks a thread](bugs/security/a-tenants-pipe-blocks-a-thread.md) | 2027-01-09 | fixed | suspects/26, K25 |
| [A writer of the cache forged a query's answer](bugs/security/a-writer-of-the-cache-forged-a-querys-answer.md) | 2027-01-09 | fixed | core/70 |
| [A writer of the cache forges a stock engine's answer](bugs/security/a-writer-of-the-cache-forges-a-stock-engines-answer.md) | 2027-01-09 | a limit | engines/74, K24 |
| [An id was used up before its pin existed](bugs/security/an-id-was-used-up-before-its-pin-existed.md) | 2027-01-09 | fixed |  |
| [Strangers used up a node's connections](bugs/security/strangers-used-up-a-nodes-connections.md) | 2027-01-09 | fixed | K26 |
| [A secured cluster refused its own directories](bugs/security/a-secured-cluster-refused-its-own-directories.md) | 2027-01-10 | fixed |  |

## Bugs: stores

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A Kafka location at another service's port ended pools and fronts](bugs/stores/a-kafka-location-at-another-port-ended-pools.md) | 2027-01-06 | fixed | E10 |
| [A SQLite lane that was put back slowly stayed lost](bugs/stores/a-lane-that-was-put-back-slowly-stayed-lost.md) | 2027-01-06 | fixed | N21 |
| [A cancelled commit was confirmed without the synchronous standby](bugs/stores/a-cancelled-commit-was-confirmed-without-the-standby.md) | 2027-01-06 | fixed | N96 |
| [A correction claimed a wide row store lane by lane](bugs/stores/a-correction-claimed-a-wide-store-lane-by-lane.md) | 2027-01-06 | fixed | N50 |
| [A frozen query stopped the writers of a PostgreSQL lane](bugs/stores/a-frozen-query-stopped-postgres-writers.md) | 2027-01-06 | fixed | E13 |
| [A garbled reply from a broker could end a pool](bugs/stores/a-garbled-reply-from-a-broker-could-end-a-pool.md) | 2027-01-06 | fixed |  |
| [A log that was put back from a copy went unnoticed](bugs/stores/a-log-that-was-put-back-went-unnoticed.md) | 2027-01-06 | fixed | A12 |
| [A new table made the holds' topic again, and its collector trimmed an older table's rows](bugs/stores/a-new-table-made-the-holds-topic-again.md) | 2027-01-06 | fixed | A31 |
| [A pause sealed a SQLite lane for good](bugs/stores/a-pause-sealed-a-sqlite-lane-for-good.md) | 2027-01-06 | fixed | E12 |
| [A process wrote to a SQLite file that had been replaced](bugs/stores/a-process-wrote-to-a-sqlite-file-that-was-replaced.md) | 2027-01-06 | fixed | A10 |
| [A publication of all tables stopped the row store](bugs/stores/a-publication-stopped-the-row-store.md) | 2027-01-06 | fixed | E31 |
| [A question mark in a location deleted other tables' files](bugs/stores/a-question-mark-deleted-other-tables-files.md) | 2027-01-06 | fixed | A1 |
| [A quiet Kafka lane kept the weak mark of an earlier release](bugs/stores/a-quiet-lane-kept-an-earlier-releases-mark.md) | 2027-01-06 | fixed | N61 |
| [A row from the future held back its lane](bugs/stores/a-row-from-the-future-held-back-its-lane.md) | 2027-01-06 | fixed | E19 |
| [A slow correction was taken for a hung one, in every try](bugs/stores/a-slow-correction-was-taken-for-hung.md) | 2027-01-06 | fixed | N19 |
| [A slow link to PostgreSQL failed every read](bugs/stores/a-slow-link-to-postgres-failed-every-read.md) | 2027-01-06 | fixed | N113 |
| [A step of the clock cut processes off from Kafka](bugs/stores/a-step-of-the-clock-cut-processes-off-from-kafka.md) | 2027-01-06 | fixed | E35 |
| [A table named `metadata` stopped its neighbours](bugs/stores/a-table-named-metadata-stopped-its-neighbours.md) | 2027-01-06 | fixed | E33 |
| [A topic's own retention deleted confirmed rows](bugs/stores/a-topics-retention-deleted-confirmed-rows.md) | 2027-01-06 | fixed | A26 |
| [After Kafka was put back from a copy, a collector trimmed another table's rows](bugs/stores/a-restore-of-kafka-forgot-a-hold.md) | 2027-01-06 | fixed | A29 |
| [An ingest doubled rows in Kafka](bugs/stores/an-ingest-doubled-rows-in-kafka.md) | 2027-01-06 | fixed | A9 |
| [An ingest was confirmed although PostgreSQL had dropped its revision](bugs/stores/a-trigger-dropped-a-saved-revision.md) | 2027-01-06 | fixed | N24 |
| [An old floor refused the new records of a truncated log](bugs/stores/an-old-floor-refused-a-truncated-log.md) | 2027-01-06 | fixed | E18 |
| [Lanes without partitions stopped a Kafka log](bugs/stores/lanes-without-partitions-stopped-a-kafka-log.md) | 2027-01-06 | fixed | E30 |
| [One record stopped all lanes of its block](bugs/stores/one-record-stopped-all-lanes-of-its-block.md) | 2027-01-06 | fixed | E8 |
| [One short reply from S3 ended a table](bugs/stores/one-short-reply-ended-a-table.md) | 2027-01-06 | fixed | A25 |
| [Repairing one table hid a truncation from another](bugs/stores/repairing-one-table-hid-a-truncation-from-another.md) | 2027-01-06 | fixed | N12 |
| [Rows of a megabyte in PostgreSQL ended every pool](bugs/stores/large-rows-in-postgres-ended-every-pool.md) | 2027-01-06 | fixed | E42 |
| [The first use of S3 failed on another library's thread](bugs/stores/the-first-use-of-s3-failed-on-a-foreign-thread.md) | 2027-01-06 | fixed | E2 |
| [The local PostgreSQL did not start again on a busy machine](bugs/stores/postgres-did-not-start-again-on-a-busy-machine.md) | 2027-01-06 | fixed | N78 |
| [The loss of the holds' topic let a collector trim another table's rows](bugs/stores/the-holds-topic-could-be-lost.md) | 2027-01-06 | fixed | A13 |
| [The survey passed a row store whose rows had been removed](bugs/stores/the-survey-passed-an-emptied-row-store.md) | 2027-01-06 | fixed | N10 |
| [The way back from a lagging standby lost saved rows](bugs/stores/the-way-back-from-a-standby-lost-rows.md) | 2027-01-06 | fixed | A18 |
| [Widening a remapped float changed values](bugs/stores/widening-a-remapped-float-changed-values.md) | 2027-01-06 | fixed | B29 |
| [`table relocate` took a copy of a log that lacked its middle](bugs/stores/relocate-took-half-a-copy-of-a-log.md) | 2027-01-06 | fixed | N20 |
| [`table relocate` took a copy of a row store with damaged values](bugs/stores/relocate-took-a-copy-with-damaged-values.md) | 2027-01-06 | fixed | N97 |
| [`verify` could not tell lost rows from markers](bugs/stores/verify-could-not-tell-lost-rows-from-markers.md) | 2027-01-06 | fixed | B36 |
| [`verify` failed a sound table](bugs/stores/verify-failed-a-sound-table.md) | 2027-01-06 | fixed | N4 |
| [`verify` failed a sound table while its topic was trimmed](bugs/stores/verify-failed-while-a-topic-was-trimmed.md) | 2027-01-06 | fixed | N51 |
| [`verify` passed a table that lacked rows](bugs/stores/verify-passed-a-table-that-lacked-rows.md) | 2027-01-06 | fixed | B11 |
| [A detached store took the note of the table's places along](bugs/stores/a-detached-store-took-the-note-of-places-along.md) | 2027-01-07 | fixed | N226 |
| [A killed process left copies of rows on the disk](bugs/stores/a-killed-process-left-copies-of-rows.md) | 2027-01-07 | fixed | N143 |
| [A login or a compressed batch could fill the heap](bugs/stores/a-login-or-a-compressed-batch-could-fill-the-heap.md) | 2027-01-07 | fixed | E47 |
| [Verify passed an empty lane that had lost writes](bugs/stores/verify-passed-an-empty-lane-that-had-lost-writes.md) | 2027-01-07 | fixed | N215 |
| [`verify` never counted a topic again](bugs/stores/verify-never-counted-a-topic-again.md) | 2027-01-07 | fixed | B49 |
| [A field that an owner had dropped from a struct still showed](bugs/stores/a-dropped-inner-field-still-showed.md) | 2027-01-08 | fixed |  |
| [A local log that had gone back, and was still short, passed its mark](bugs/stores/a-short-log-passed-its-mark.md) | 2027-01-08 | fixed |  |
| [A schema's id in a header was ignored](bugs/stores/schema-ids-in-headers.md) | 2027-01-08 | fixed |  |
| [A wide row or a long key stopped its lane on the way into PostgreSQL](bugs/stores/wide-rows-and-long-keys.md) | 2027-01-08 | fixed |  |
| [An append to a replaced segment was doubled](bugs/stores/an-append-to-a-replaced-segment-was-doubled.md) | 2027-01-08 | fixed |  |
| [A damaged file that its owner has removed fails its group for good](bugs/stores/a-removed-damaged-file-fails-its-group.md) | 2027-01-09 | fixed | outside/96 |
| [A deep Avro record stopped all lanes](bugs/stores/a-deep-avro-record-stopped-all-lanes.md) | 2027-01-09 | fixed | outside/59 |
| [A default that stood for a null was stored](bugs/stores/a-default-that-stood-for-a-null-was-stored.md) | 2027-01-09 | fixed | keyed/83, keyed/84 |
| [A delete was set aside for a field that it does not need](bugs/stores/a-delete-was-set-aside-for-another-field.md) | 2027-01-09 | fixed | keyed/13, K8 |
| [A field that was added through the API broke its struct](bugs/stores/a-field-added-through-the-api-broke-its-struct.md) | 2027-01-09 | fixed | outside/71 |
| [A flipped bit in an attached page goes unnoticed](bugs/stores/a-flipped-bit-in-an-attached-page-goes-unnoticed.md) | 2027-01-09 | fixed | K15, outside/19, outside/33 |
| [A followed table repeated rows of the log](bugs/stores/a-followed-table-repeated-rows-of-the-log.md) | 2027-01-09 | fixed | K16, outside/70 |
| [A follower takes a damaged file for sound after an expiry](bugs/stores/a-follower-takes-damage-for-sound-after-an-expiry.md) | 2027-01-09 | fixed | outside/98 |
| [A huge name of a field filled a shared heap](bugs/stores/a-huge-field-name-filled-a-shared-heap.md) | 2027-01-09 | fixed |  |
| [A load was confirmed into an older copy of its file store](bugs/stores/a-load-went-into-an-older-copy-of-the-store.md) | 2027-01-09 | fixed | recovery/04 |
| [A local log's floor was lost with its holds](bugs/stores/a-local-logs-floor-was-lost-with-its-holds.md) | 2027-01-09 | fixed | recovery/26 |
| [A map with a long key could be written, but not read](bugs/stores/a-long-key-of-a-map-was-unreadable.md) | 2027-01-09 | fixed | inputs/52 |
| [A note's writer failed when a quicker one replaced the note](bugs/stores/a-notes-writer-failed-when-another-replaced-it.md) | 2027-01-09 | fixed | simulation/30 |
| [A partition of fixed bytes from Iceberg's Java library was refused](bugs/stores/a-partition-of-fixed-bytes-from-java-was-refused.md) | 2027-01-09 | fixed | K46 |
| [A path through `payload` nulled the other columns](bugs/stores/a-path-through-payload-nulled-other-columns.md) | 2027-01-09 | fixed | keyed/51 |
| [A proposed double rounded whole numbers](bugs/stores/a-proposed-double-rounded-whole-numbers.md) | 2027-01-09 | fixed |  |
| [A proxy's 404 set sound records aside](bugs/stores/a-proxys-404-set-sound-records-aside.md) | 2027-01-09 | fixed | rows/01, outside/04 |
| [A record with both the key and the path `m.ts` failed under a format](bugs/stores/a-key-beside-its-path-failed-under-a-format.md) | 2027-01-09 | fixed | K46 |
| [A record's own scale and unit were ignored](bugs/stores/a-records-own-scale-and-unit-were-ignored.md) | 2027-01-09 | fixed | keyed/18 |
| [A replacement takes a damaged attached file for sound](bugs/stores/a-replacement-takes-damage-for-sound.md) | 2027-01-09 | fixed | outside/95 |
| [A role without grants was told to salvage](bugs/stores/a-role-without-grants-was-told-to-salvage.md) | 2027-01-09 | fixed |  |
| [A snapshot's rows lost their values in the order's columns](bugs/stores/a-snapshot-erased-the-orders-values.md) | 2027-01-09 | fixed | keyed/19 |
| [A sound Avro record under a dotted key was set aside](bugs/stores/a-sound-avro-record-under-a-dotted-key-was-set-aside.md) | 2027-01-09 | fixed | outside/65 |
| [A table with a partition of fixed bytes was refused](bugs/stores/a-partition-of-fixed-bytes-was-refused.md) | 2027-01-09 | fixed | outside/15 |
| [A tombstone missed its row, or took another](bugs/stores/a-tombstone-missed-its-row.md) | 2027-01-09 | fixed | keyed/16, keyed/26, leads/04 |
| [A tombstone with an optional Avro key deleted nothing](bugs/stores/a-tombstone-with-an-optional-avro-key-deleted-nothing.md) | 2027-01-09 | fixed | outside/58 |
| [A topic's floor was lost with its holds](bugs/stores/a-topics-floor-was-lost-with-its-holds.md) | 2027-01-09 | fixed |  |
| [A truncated log could not be attached again](bugs/stores/a-truncated-log-could-not-be-attached-again.md) | 2027-01-09 | fixed | rows/44 |
| [A worker that may not write to a log's first lane could not join it](bugs/stores/a-worker-that-may-not-write-to-lane-0-could-not-join.md) | 2027-01-09 | fixed |  |
| [A wrong total refused a sound attached table](bugs/stores/a-wrong-total-refused-an-attached-table.md) | 2027-01-09 | fixed | again/03 |
| [An added column hid the owner's values](bugs/stores/an-added-column-hid-an-owners-values.md) | 2027-01-09 | fixed | K17 |
| [An added column made old Avro and Protobuf records bad](bugs/stores/an-added-column-made-old-records-bad.md) | 2027-01-09 | fixed | outside/53 |
| [An added inner field read its namesake](bugs/stores/an-added-inner-field-read-its-namesake.md) | 2027-01-09 | fixed | outside/60 |
| [An attached decimal in split bytes failed every query](bugs/stores/an-attached-decimal-in-split-bytes-failed.md) | 2027-01-09 | fixed | again/04, K46 |
| [An attached table's deleted row came back](bugs/stores/an-owners-deleted-row-came-back.md) | 2027-01-09 | fixed | outside/01 |
| [An earlier attachment lets a misfit field be added](bugs/stores/an-earlier-attachment-lets-a-misfit-field-be-added.md) | 2027-01-09 | open | leads/55 |
| [An ingested null read as a field of another column](bugs/stores/an-ingested-null-read-as-a-field-of-another-column.md) | 2027-01-09 | fixed | inputs/53 |
| [An inner field took a name that an earlier snapshot had freed](bugs/stores/an-inner-field-took-a-name-that-an-earlier-snapshot-had-freed.md) | 2027-01-09 | fixed |  |
| [An optional Protobuf field read as its declared default](bugs/stores/an-unsent-protobuf-field-read-as-its-default.md) | 2027-01-09 | fixed | outside/54 |
| [An upgrade turned an inner field into a retired one](bugs/stores/an-upgrade-turned-an-inner-field-into-a-retired-one.md) | 2027-01-09 | fixed | outside/62 |
| [Another inner field took a dropped one's place](bugs/stores/another-inner-field-took-a-dropped-ones-place.md) | 2027-01-09 | fixed | outside/61 |
| [Avro's big-decimal did not fit a decimal](bugs/stores/avros-big-decimal-did-not-fit.md) | 2027-01-09 | fixed |  |
| [Cached files whose key had gone were never replaced](bugs/stores/files-whose-key-had-gone-were-never-replaced.md) | 2027-01-09 | fixed |  |
| [Equality deletes by a dropped column were refused](bugs/stores/equality-deletes-by-a-dropped-column-were-refused.md) | 2027-01-09 | fixed | outside/16 |
| [Garbage stopped a partition before a registry without GUIDs](bugs/stores/garbage-stopped-a-partition-before-a-registry-without-guids.md) | 2027-01-09 | fixed | outside/63 |
| [Inner fields of an attached table went by name](bugs/stores/inner-fields-of-attached-tables-went-by-name.md) | 2027-01-09 | fixed | outside/02, outside/03, outside/08, outside/09, outside/10, outside/55 |
| [Nanoseconds beside split bytes failed a query](bugs/stores/nanoseconds-beside-split-bytes-failed.md) | 2027-01-09 | fixed |  |
| [Old schemas piled up until a table could not be read](bugs/stores/old-schemas-piled-up.md) | 2027-01-09 | fixed | stress/03 |
| [One attached map stops other tables for good](bugs/stores/one-attached-map-stopped-other-tables.md) | 2027-01-09 | open | engines/57, outside/56 |
| [Protobuf other than proto3 gave other values](bugs/stores/protobuf-other-than-proto3-gave-other-values.md) | 2027-01-09 | fixed | outside/64 |
| [Protobuf types that a registry knows by itself were not read](bugs/stores/protobuf-types-that-a-registry-knows-were-not-read.md) | 2027-01-09 | fixed | outside/05, outside/06 |
| [Protobuf's JSON values were misread](bugs/stores/protobufs-json-values-were-misread.md) | 2027-01-09 | fixed | outside/12, outside/18 |
| [Rows were cached in an empty mount point](bugs/stores/rows-were-cached-in-an-empty-mount-point.md) | 2027-01-09 | fixed | newcomer/02 |
| [Schemas and keys that a registry accepts were refused](bugs/stores/what-a-registry-accepts-was-refused.md) | 2027-01-09 | fixed | outside/11, outside/13, outside/17, again/02 |
| [Timestamps from the future stopped a lane](bugs/stores/timestamps-from-the-future-stopped-a-lane.md) | 2027-01-09 | fixed | again/01 |
| [Two million graves did not fit a heap of the advised size](bugs/stores/graves-outgrew-the-heap.md) | 2027-01-09 | fixed | keyed/27 |
| [With the guide's settings, a null read as its column's default](bugs/stores/a-null-read-as-the-columns-default.md) | 2027-01-09 | fixed | keyed/06 |
| [A compatible change gave nulls or other bytes](bugs/stores/a-compatible-change-gave-nulls-or-other-bytes.md) | 2027-01-10 | fixed |  |
| [A failed read was taken for a loss](bugs/stores/a-failed-read-was-taken-for-a-loss.md) | 2027-01-10 | fixed |  |
| [A follower read groups that had failed in every round](bugs/stores/a-follower-reread-groups-that-failed.md) | 2027-01-10 | fixed |  |
| [A gateway hid a later Avro alias](bugs/stores/a-gateway-hid-a-later-avro-alias.md) | 2027-01-10 | fixed | outside/68 |
| [A missing subject made a renamed field null](bugs/stores/a-missing-subject-made-a-renamed-field-null.md) | 2027-01-10 | fixed |  |
| [A moved rest kept a dropped key](bugs/stores/a-moved-rest-kept-a-dropped-key.md) | 2027-01-10 | fixed |  |
| [A promoted double was rounded](bugs/stores/a-promoted-double-was-rounded.md) | 2027-01-10 | fixed | outside/66 |
| [A relocation left the checksums of attached files behind](bugs/stores/a-relocation-left-the-checksums-behind.md) | 2027-01-10 | fixed |  |
| [A row that raced a follower was not reported](bugs/stores/a-row-that-raced-a-follower-was-not-reported.md) | 2027-01-10 | fixed |  |
| [A takeover hid a topic's limited retention](bugs/stores/a-takeover-hid-a-topics-limited-retention.md) | 2027-01-10 | fixed |  |
| [A withheld trim did not check old files](bugs/stores/a-withheld-trim-did-not-check-old-files.md) | 2027-01-10 | fixed |  |
| [An added map showed a dropped key](bugs/stores/an-added-map-showed-a-dropped-key.md) | 2027-01-10 | fixed | outside/67 |
| [Every thread asked for the same corrections](bugs/stores/every-thread-asked-for-the-same-corrections.md) | 2027-01-10 | fixed |  |
| [Five checks took silence for an answer](bugs/stores/five-checks-took-silence-for-an-answer.md) | 2027-01-10 | fixed |  |
| [Plain Iceberg showed deleted rows](bugs/stores/plain-iceberg-showed-deleted-rows.md) | 2027-01-10 | fixed | adoption/02 |
| [Refused versions made a renamed field null](bugs/stores/refused-versions-made-a-renamed-field-null.md) | 2027-01-10 | fixed |  |
| [The health missed and forgot unread fields](bugs/stores/the-health-missed-and-forgot-unread-fields.md) | 2027-01-10 | fixed | outside/69 |
| [The registry was not asked as its clients ask](bugs/stores/the-registry-was-not-asked-as-its-clients-ask.md) | 2027-01-10 | fixed |  |
| [The rest kept an excluded field in a list](bugs/stores/the-rest-kept-an-excluded-field-in-a-list.md) | 2027-01-10 | fixed |  |

## Bugs: workers

| Entry | Date | Status | Ids |
|---|---|---|---|
| [A Latin-1 locale wrote rows into another directory](bugs/workers/a-latin-1-locale-wrote-rows-into-another-directory.md) | 2027-01-06 | fixed | E37 |
| [A collector trimmed the rows of a table whose hold was lost](bugs/workers/a-lost-hold-went-unnoticed.md) | 2027-01-06 | fixed | A33 |
| [A correction left a row in another lane](bugs/workers/a-correction-left-a-row-in-another-lane.md) | 2027-01-06 | fixed | B25 |
| [A detached source was freed without a search for its rows](bugs/workers/a-detached-source-was-freed-without-a-search.md) | 2027-01-06 | fixed | N103 |
| [A file of corrections to large rows ended every pool](bugs/workers/corrections-of-large-rows-ended-every-pool.md) | 2027-01-06 | fixed | E41 |
| [A mended input was ingested twice](bugs/workers/a-mended-input-was-ingested-twice.md) | 2027-01-06 | fixed | A8 |
| [A mover handed rows off into an unmounted disk](bugs/workers/a-mover-handed-rows-off-into-an-unmounted-disk.md) | 2027-01-06 | fixed | A2 |
| [A pool never took up mended credentials](bugs/workers/a-pool-never-took-up-mended-credentials.md) | 2027-01-06 | fixed | E32 |
| [A pool took and kept tables that it could not reach](bugs/workers/a-pool-kept-tables-that-it-could-not-reach.md) | 2027-01-06 | fixed | E5 |
| [A publish without an identity let other rows show](bugs/workers/a-publish-without-an-identity-showed-other-rows.md) | 2027-01-06 | fixed | B26 |
| [A relocation left a saved write behind](bugs/workers/a-relocation-left-a-saved-write-behind.md) | 2027-01-06 | fixed | A21 |
| [A repeated `--key` was dropped](bugs/workers/a-repeated-key-was-dropped.md) | 2027-01-06 | fixed | B23 |
| [A repeated ingest looked for its rows by their values](bugs/workers/a-repeated-ingest-went-by-values.md) | 2027-01-06 | fixed | A6 |
| [A repeated ingest skipped rows that a salvage had given up](bugs/workers/a-repeated-ingest-skipped-rows-that-a-salvage-gave-up.md) | 2027-01-06 | fixed | N13 |
| [A retention merged the tables at one location](bugs/workers/a-retention-merged-the-tables-at-one-location.md) | 2027-01-06 | fixed | A20 |
| [A running mover decoded Avro with a former scale](bugs/workers/a-running-mover-decoded-avro-with-a-former-scale.md) | 2027-01-06 | fixed | N100 |
| [A running mover wrote inside an Iceberg table](bugs/workers/a-running-mover-wrote-inside-an-iceberg-table.md) | 2027-01-06 | fixed | E28 |
| [A salvage doubted an ingest that had written nothing](bugs/workers/a-salvage-doubted-an-ingest-that-wrote-nothing.md) | 2027-01-06 | fixed | N22 |
| [A secured pool could not add a lane](bugs/workers/a-secured-pool-could-not-add-a-lane.md) | 2027-01-06 | fixed | B6 |
| [A store that had filled its disk was never collected](bugs/workers/a-store-that-filled-its-disk-was-never-collected.md) | 2027-01-06 | fixed | E11 |
| [A worker that hung in a store kept its claims](bugs/workers/a-hung-worker-kept-its-claims.md) | 2027-01-06 | fixed | E4 |
| [An inbox applied a file again, over later writes](bugs/workers/an-inbox-applied-a-file-again.md) | 2027-01-06 | fixed | A5 |
| [An ingest across a dropped and added column made its table unreadable](bugs/workers/an-ingest-across-a-new-column-broke-its-table.md) | 2027-01-06 | fixed | E9 |
| [An ingest that froze early wrote its rows again](bugs/workers/an-ingest-that-froze-early-wrote-its-rows-again.md) | 2027-01-06 | fixed | B40 |
| [An old floor refused a lane that was filled again](bugs/workers/an-old-floor-refused-a-lane-that-was-filled-again.md) | 2027-01-06 | fixed | E40 |
| [An old floor refused a local log's new records](bugs/workers/an-old-floor-refused-a-local-logs-new-records.md) | 2027-01-06 | fixed | N11 |
| [Backlogs of large rows, and wide tables, ended every pool](bugs/workers/backlogs-and-wide-tables-ended-pools.md) | 2027-01-06 | fixed | E3 |
| [Exit code 3 followed saved changes](bugs/workers/exit-code-3-followed-saved-changes.md) | 2027-01-06 | fixed | B10 |
| [Files at a former location, and those that a server had open, were never freed](bugs/workers/files-at-a-former-location-were-never-freed.md) | 2027-01-06 | fixed | E25 |
| [Large records that did not compress ended every pool](bugs/workers/records-that-did-not-compress-ended-every-pool.md) | 2027-01-06 | fixed | E43 |
| [One failure at the start disabled a process for good](bugs/workers/one-failure-at-the-start-disabled-a-process.md) | 2027-01-06 | fixed | E6 |
| [One fold under a fast clock stopped all later ones](bugs/workers/a-fold-under-a-fast-clock-stopped-all-later-ones.md) | 2027-01-06 | fixed | E34 |
| [One table's drops made a neighbour's files stay for good](bugs/workers/one-tables-drops-made-a-neighbours-files-stay.md) | 2027-01-06 | fixed | E44 |
| [Pools of one namespace took nothing over from each other](bugs/workers/pools-of-one-namespace-took-nothing-over.md) | 2027-01-06 | fixed | E45 |
| [Pools with their own keys took nothing over](bugs/workers/pools-with-their-own-keys-took-nothing-over.md) | 2027-01-06 | fixed | N41 |
| [The collector erased rows after the catalog went back](bugs/workers/the-collector-erased-rows-after-the-catalog-went-back.md) | 2027-01-06 | fixed | A22 |
| [The collector freed rows that a mover had not copied](bugs/workers/the-collector-freed-rows-that-a-mover-had-not-copied.md) | 2027-01-06 | fixed | A35 |
| [The demo passed and never exited](bugs/workers/the-demo-waited-for-a-stranger.md) | 2027-01-06 | fixed | E1 |
| [The log was trimmed while its rows were nowhere else](bugs/workers/the-log-was-trimmed-while-its-rows-were-nowhere-else.md) | 2027-01-06 | fixed | A3 |
| [The way out of a truncation doubled the rows of sound lanes](bugs/workers/allowing-an-overlap-doubled-sound-lanes.md) | 2027-01-06 | fixed | B32 |
| [A collector missed holds that had never existed](bugs/workers/a-collector-missed-holds-that-never-existed.md) | 2027-01-07 | fixed | N242 |
| [A confirmed large value could not be read](bugs/workers/a-confirmed-large-value-could-not-be-read.md) | 2027-01-07 | fixed | N212 |
| [A long numeral held a pool's slots](bugs/workers/a-long-numeral-held-a-pools-slots.md) | 2027-01-07 | fixed | N203 |
| [A renamed log was kept for records that its table never took](bugs/workers/a-renamed-log-was-kept-for-records-that-it-never-took.md) | 2027-01-07 | fixed | N193, N228 |
| [A roster that was made again forgot the other tables](bugs/workers/a-new-roster-forgot-the-other-tables.md) | 2027-01-07 | fixed | N220 |
| [A row of many long values ended every pool](bugs/workers/a-row-of-many-long-values-ended-every-pool.md) | 2027-01-07 | fixed | N235, N237, N238 |
| [A source without recorded bounds was freed without a search](bugs/workers/a-source-without-recorded-bounds-was-freed-without-a-search.md) | 2027-01-07 | fixed | N133 |
| [A stale proof spared the search for copies](bugs/workers/a-stale-proof-spared-the-search-for-copies.md) | 2027-01-07 | fixed | N130 |
| [An endless round stopped its queue](bugs/workers/an-endless-round-stopped-its-queue.md) | 2027-01-07 | fixed | N205, N206 |
| [Deleted rows were freed before the search for them](bugs/workers/deleted-rows-were-freed-before-the-search-for-them.md) | 2027-01-07 | fixed | N132 |
| [Dropped tables filled a pool's heap](bugs/workers/dropped-tables-filled-a-pools-heap.md) | 2027-01-07 | fixed | N163 |
| [Holds that were posted again forgot the missing tables](bugs/workers/new-holds-forgot-the-missing-tables.md) | 2027-01-07 | fixed | N221 |
| [Long names of manifests filled a pool](bugs/workers/long-names-of-manifests-filled-a-pool.md) | 2027-01-07 | fixed | N214 |
| [Many holds filled a pool's heap](bugs/workers/many-holds-filled-a-pools-heap.md) | 2027-01-07 | fixed | N207 |
| [One table stopped a pool's planning for all](bugs/workers/one-table-stopped-a-pools-planning.md) | 2027-01-07 | fixed | N211 |
| [Two collectors of a dropped table failed each other](bugs/workers/two-collectors-of-a-dropped-table-failed-each-other.md) | 2027-01-07 | fixed | N134 |
| [A bad record that had been moved to a file stayed in the store](bugs/workers/a-moved-bad-record-stayed.md) | 2027-01-08 | fixed |  |
| [A renamed directory doubled a load](bugs/workers/a-renamed-directory-doubled-a-load.md) | 2027-01-08 | fixed |  |
| [Counting in turns weakened two guards, and an inbox corrected only some rows](bugs/workers/guards-that-were-counted-in-turns.md) | 2027-01-08 | fixed |  |
| [A busy owner starved a screening publisher](bugs/workers/a-busy-owner-starved-a-screening-publisher.md) | 2027-01-09 | fixed | outside/31 |
| [A busy owner stopped the trimming of a log](bugs/workers/a-busy-owner-stopped-the-trimming-of-a-log.md) | 2027-01-09 | fixed | outside/30 |
| [A cached file lacked live rows](bugs/workers/a-cached-file-lacked-live-rows.md) | 2027-01-09 | fixed | rows/13, rows/04, rows/03, K11 |
| [A catalog that went back deleted a confirmed load](bugs/workers/edits-left-no-evidence-in-their-store.md) | 2027-01-09 | fixed | recovery/01, recovery/02 |
| [A change of key across two rounds lost a long array](bugs/workers/a-change-of-key-across-two-rounds-lost-a-long-array.md) | 2027-01-09 | fixed |  |
| [A change of key brought a truncated row back](bugs/workers/a-change-of-key-brought-a-truncated-row-back.md) | 2027-01-09 | fixed | keyed/96 |
| [A change of key stores the placeholder](bugs/workers/a-change-of-key-stored-the-placeholder.md) | 2027-01-09 | fixed | keyed/61 |
| [A changed large file was loaded in part](bugs/workers/a-changed-large-file-was-loaded-in-part.md) | 2027-01-09 | fixed | inputs/18 |
| [A collected cut was reported as missing data](bugs/workers/a-collected-cut-was-reported-as-missing-data.md) | 2027-01-09 | fixed |  |
| [A collector freed deleted rows before it had noted its search](bugs/workers/a-collector-freed-deleted-rows-before-its-proof-was-saved.md) | 2027-01-09 | fixed | faults/05 |
| [A collector freed the right copy of altered rows](bugs/workers/a-collector-freed-the-right-copy-of-altered-rows.md) | 2027-01-09 | fixed | recovery/37 |
| [A collector with a list of locations trimmed the records of a table that the list left out](bugs/workers/a-collector-passed-over-a-real-reader-of-its-log.md) | 2027-01-09 | fixed | K1 |
| [A column's default keeps a deleted row](bugs/workers/a-column-default-kept-a-deleted-row.md) | 2027-01-09 | fixed | keyed/63 |
| [A copy beside a loaded file doubled it](bugs/workers/a-copy-beside-a-loaded-file-doubled-it.md) | 2027-01-09 | fixed | inputs/08, K23 |
| [A corrected row of a failed ingest was doubled](bugs/workers/a-corrected-row-of-a-failed-ingest-was-doubled.md) | 2027-01-09 | fixed | inputs/33 |
| [A damaged record stops every lane of a keyed table](bugs/workers/a-damaged-record-stopped-every-lane-of-a-keyed-table.md) | 2027-01-09 | fixed | keyed/64 |
| [A deferrable key's row was lost to the rule for defaults](bugs/workers/a-deferred-keys-row-was-taken-for-a-default.md) | 2027-01-09 | fixed | clients/01 |
| [A delete became a row when a table was keyed again](bugs/workers/a-delete-became-a-row-when-a-table-was-keyed-again.md) | 2027-01-09 | fixed | keyed/24, keyed/80, K7 |
| [A delete that `table upsert` applied was not remembered](bugs/workers/a-delete-that-keying-applied-was-not-remembered.md) | 2027-01-09 | fixed | keyed/31 |
| [A delete was taken for a deferred key's, and a deferred key's for an ordinary one](bugs/workers/a-delete-was-taken-for-a-deferred-keys.md) | 2027-01-09 | fixed | keyed/34 |
| [A failed ingest's row is unknown once its values are gone](bugs/workers/a-failed-ingests-row-is-unknown-once-its-values-are-gone.md) | 2027-01-09 | fixed | inputs/55 |
| [A failing file store stops a keyed publish](bugs/workers/a-failing-file-store-stops-a-keyed-publish.md) | 2027-01-09 | open | suspects/63 |
| [A footer's notes were ignored](bugs/workers/a-footers-notes-were-ignored.md) | 2027-01-09 | fixed | inputs/15, inputs/21, inputs/32 |
| [A keyed table was thought to wait for ever in a pool without room](bugs/workers/a-keyed-table-was-thought-to-wait-in-a-small-pool.md) | 2027-01-09 | fixed | K35 |
| [A killed pool hid events for longer than its claims](bugs/workers/a-killed-pool-hid-events-for-longer-than-its-claims.md) | 2027-01-09 | fixed | suspects/23, K33 |
| [A large change of deferred keys lost rows](bugs/workers/a-large-change-of-deferred-keys-lost-rows.md) | 2027-01-09 | fixed |  |
| [A late read doubled a key](bugs/workers/a-late-read-doubled-a-key.md) | 2027-01-09 | fixed | faults/42 |
| [A link lost a partition's value](bugs/workers/a-link-lost-a-partitions-value.md) | 2027-01-09 | fixed | inputs/02, inputs/03, inputs/04 |
| [A linked file was loaded twice](bugs/workers/a-linked-file-is-loaded-twice.md) | 2027-01-09 | fixed | inputs/44 |
| [A load forgot all but its last 20,000 files](bugs/workers/a-load-forgot-all-but-its-last-20000-files.md) | 2027-01-09 | fixed | inputs/76, K18 |
| [A load mistook a directory's values](bugs/workers/a-load-mistook-a-directorys-values.md) | 2027-01-09 | fixed | inputs/06, inputs/07 |
| [A load skipped another file of equal bytes](bugs/workers/a-load-skipped-another-file-of-equal-bytes.md) | 2027-01-09 | fixed | inputs/77, K23 |
| [A load took a numbered name for a copy](bugs/workers/a-load-took-a-numbered-name-for-a-copy.md) | 2027-01-09 | fixed | inputs/08 |
| [A load under a name was forgotten](bugs/workers/a-load-under-a-name-was-forgotten.md) | 2027-01-09 | fixed | inputs/20, inputs/25 |
| [A load with `--again` added a copy that was skipped](bugs/workers/a-load-with-again-added-a-skipped-copy.md) | 2027-01-09 | fixed | inputs/66 |
| [A log is trimmed under a table that came back](bugs/workers/a-log-was-trimmed-under-a-table-that-came-back.md) | 2027-01-09 | fixed | keyed/62 |
| [A log that was attached again after a gap was kept](bugs/workers/a-log-that-was-resumed-after-a-gap-was-kept.md) | 2027-01-09 | open | stores/72, recovery/55 |
| [A long array in a plain string column turned null](bugs/workers/a-long-array-in-a-string-turned-null.md) | 2027-01-09 | fixed |  |
| [A meant repeat that starts in an outage is refused](bugs/workers/a-repeat-that-starts-in-an-outage-is-refused.md) | 2027-01-09 | open | inputs/56 |
| [A mended ingest was taken for a new one](bugs/workers/a-mended-ingest-was-taken-for-a-new-one.md) | 2027-01-09 | fixed | inputs/13, inputs/14, K18 |
| [A mended large load doubled rows](bugs/workers/a-mended-large-load-doubled-rows.md) | 2027-01-09 | fixed | inputs/19, inputs/22 |
| [A mended record replaced a newer one of another lane](bugs/workers/a-mended-record-replaced-a-newer-one.md) | 2027-01-09 | fixed |  |
| [A null array was doubted when it was sound, and believed when it was not](bugs/workers/null-arrays-were-doubted-wrongly.md) | 2027-01-09 | fixed | keyed/33, keyed/36 |
| [A passing row replaced a deferred key's own](bugs/workers/a-passing-row-replaced-a-deferred-keys-own.md) | 2027-01-09 | fixed | keyed/41, keyed/46 |
| [A paused collector erased a row store's field that a remap had brought back](bugs/workers/a-frozen-collector-erased-a-field-that-was-mapped-again.md) | 2027-01-09 | fixed | rows/05 |
| [A pool kept deletes that were forgotten](bugs/workers/a-pool-kept-deletes-that-were-forgotten.md) | 2027-01-09 | fixed | keyed/53 |
| [A pool of many tables noticed changes late](bugs/workers/a-pool-of-many-tables-noticed-changes-late.md) | 2027-01-09 | fixed | K34, nodes/61 |
| [A purge left erased values in the bounds of manifests, indexes and heads](bugs/workers/a-purge-left-values-in-bounds.md) | 2027-01-09 | fixed | rows/06, rows/07 |
| [A purge never ended, or crashed in an outage](bugs/workers/a-purge-never-ended.md) | 2027-01-09 | fixed | faults/01, faults/04, rows/09, rows/16 |
| [A purge never ends after an insert over a row](bugs/workers/a-purge-never-ends-after-an-insert-over-a-row.md) | 2027-01-09 | open | keyed/74 |
| [A purge offered no way to erase the order of remembered deletes](bugs/workers/a-purge-did-not-name-the-order-of-graves.md) | 2027-01-09 | fixed | leads/11, leads/85 |
| [A purge succeeded while a row store or a former location still had the row](bugs/workers/a-purge-took-unsearched-places-for-empty.md) | 2027-01-09 | fixed | rows/08, rows/17, leads/13 |
| [A remap leaves old values to a column that is added](bugs/workers/a-remap-left-old-values-to-an-added-column.md) | 2027-01-09 | fixed | keyed/67 |
| [A remap showed the placeholder](bugs/workers/a-remap-showed-the-placeholder.md) | 2027-01-09 | fixed | keyed/52 |
| [A renamed file from an archive is doubled](bugs/workers/a-renamed-file-from-an-archive-is-doubled.md) | 2027-01-09 | fixed | inputs/60 |
| [A reordered ingest doubled its rows](bugs/workers/a-reordered-ingest-doubled-its-rows.md) | 2027-01-09 | fixed | inputs/75, inputs/45, K18 |
| [A repeated row outlived its second delete](bugs/workers/a-repeated-row-outlived-its-second-delete.md) | 2027-01-09 | fixed | keyed/30 |
| [A replay filled a column that was added again](bugs/workers/a-replay-filled-a-column-that-was-added-again.md) | 2027-01-09 | fixed | keyed/70, keyed/45 |
| [A replay undid a delete from before the upgrade](bugs/workers/a-replay-undid-a-delete-from-before-the-upgrade.md) | 2027-01-09 | fixed | keyed/38 |
| [A replay undid an update that lowered the order](bugs/workers/a-replay-undid-an-update-that-lowered-the-order.md) | 2027-01-09 | fixed | keyed/15 |
| [A replay while a table was plain revived rows](bugs/workers/a-replay-into-a-plain-table-revived-rows.md) | 2027-01-09 | fixed | catalog/02, keyed/43 |
| [A replay without an order undid changes](bugs/workers/a-replay-without-an-order-undid-changes.md) | 2027-01-09 | fixed | keyed/14, K6 |
| [A row that returned to its deferred key was doubled](bugs/workers/a-row-that-returned-to-its-deferred-key-was-doubled.md) | 2027-01-09 | fixed | keyed/72 |
| [A row with its delete's order vanished](bugs/workers/a-row-with-its-deletes-order-vanished.md) | 2027-01-09 | fixed | leads/05 |
| [A second download of a loaded file was refused](bugs/workers/a-second-download-was-refused.md) | 2027-01-09 | fixed | inputs/08 |
| [A second snapshot filled no added column](bugs/workers/a-second-snapshot-filled-no-added-column.md) | 2027-01-09 | fixed | keyed/86 |
| [A short array of a wide row turned null](bugs/workers/a-short-array-of-a-wide-row-turned-null.md) | 2027-01-09 | fixed |  |
| [A similar input ended a paused ingest](bugs/workers/a-similar-input-ended-a-paused-ingest.md) | 2027-01-09 | fixed |  |
| [A skipped copy counted as loaded](bugs/workers/a-skipped-copy-counted-as-loaded.md) | 2027-01-09 | fixed | clients/03 |
| [A skipped copy makes the table forget the original](bugs/workers/a-skipped-copy-makes-the-table-forget-the-original.md) | 2027-01-09 | fixed | inputs/61 |
| [A slow broker delays a takeover](bugs/workers/a-slow-broker-delays-a-takeover.md) | 2027-01-09 | fixed | suspects/50 |
| [A slow statement gave up its claim](bugs/workers/a-slow-statement-gave-up-its-claim.md) | 2027-01-09 | fixed | rows/42 |
| [A slow store was taken for a hung one](bugs/workers/a-slow-store-was-taken-for-a-hung-one.md) | 2027-01-09 | fixed | P51 |
| [A small file of corrections ended every pool](bugs/workers/a-small-file-of-corrections-ended-every-pool.md) | 2027-01-09 | fixed | rows/49 |
| [A snapshot mended no row that was completed before the upgrade](bugs/workers/a-snapshot-mended-no-row-that-was-completed-before-the-upgrade.md) | 2027-01-09 | fixed | keyed/39 |
| [A source's text was taken for Debezium's placeholder](bugs/workers/a-text-was-taken-for-the-placeholder.md) | 2027-01-09 | fixed | keyed/82 |
| [A spaced CSV file was doubled across the upgrade](bugs/workers/a-spaced-csv-is-doubled-across-the-upgrade.md) | 2027-01-09 | fixed | inputs/43 |
| [A stall of the catalog refused a meant repeat](bugs/workers/a-stall-refused-a-meant-repeat.md) | 2027-01-09 | fixed |  |
| [A stopped lane's backlog starved the other lanes](bugs/workers/a-stopped-lanes-backlog-starved-the-others.md) | 2027-01-09 | fixed | keyed/32 |
| [A stopped lane's older record replaced a newer one](bugs/workers/a-stopped-lanes-older-record-won.md) | 2027-01-09 | fixed | keyed/81 |
| [A struct's field in another case became null](bugs/workers/a-structs-field-in-another-case-became-null.md) | 2027-01-09 | fixed | inputs/01, inputs/26 |
| [A table from before the upgrade could not be keyed again](bugs/workers/a-table-from-before-the-upgrade-could-not-be-keyed-again.md) | 2027-01-09 | fixed | core/31 |
| [A table that was keyed for Debezium later read nulls](bugs/workers/a-table-keyed-for-debezium-later-read-nulls.md) | 2027-01-09 | fixed | keyed/50 |
| [A truncation hid a new database's rows](bugs/workers/a-truncation-hid-a-new-databases-rows.md) | 2027-01-09 | fixed | keyed/35 |
| [A truncation left a completed row of its own order](bugs/workers/a-truncation-left-a-completed-row-of-its-order.md) | 2027-01-09 | fixed | keyed/71, keyed/48 |
| [A truncation left every row](bugs/workers/a-truncation-left-every-row.md) | 2027-01-09 | fixed | keyed/17, K8 |
| [A truncation left other lanes' rows of its own order](bugs/workers/a-truncation-left-rows-of-its-own-order.md) | 2027-01-09 | fixed |  |
| [An earlier client overlooks a failed ingest](bugs/workers/an-earlier-client-overlooks-a-failed-ingest.md) | 2027-01-09 | fixed | inputs/62 |
| [An earlier client's refused load is not told to upgrade](bugs/workers/an-earlier-clients-load-is-not-told-to-upgrade.md) | 2027-01-09 | fixed | leads/41 |
| [An ingest advised skipping other files' rows](bugs/workers/an-ingest-advised-skipping-other-files-rows.md) | 2027-01-09 | fixed |  |
| [An ingest could forget the loads](bugs/workers/an-ingest-could-forget-the-loads.md) | 2027-01-09 | fixed | inputs/23 |
| [An ingest listed a directory in its own way](bugs/workers/an-ingest-listed-a-directory-in-its-own-way.md) | 2027-01-09 | fixed | inputs/05, inputs/16 |
| [An ingest refused ordinary files](bugs/workers/an-ingest-refused-ordinary-files.md) | 2027-01-09 | fixed | inputs/24 |
| [An ingest that is killed as it exits counts as a success](bugs/workers/an-ingest-that-is-killed-as-it-exits.md) | 2027-01-09 | fixed | catalog/06, inputs/34 |
| [An input without a name was refused](bugs/workers/an-input-without-a-name-was-refused.md) | 2027-01-09 | fixed | inputs/31 |
| [An insert that waited for its key's delete was lost](bugs/workers/an-insert-that-waited-for-a-delete-was-lost.md) | 2027-01-09 | fixed | keyed/01 |
| [An older record in another partition won](bugs/workers/added-partitions-let-an-older-record-win.md) | 2027-01-09 | fixed | keyed/02, keyed/56 |
| [An overlap between two traces doubles rows](bugs/workers/an-overlap-between-two-traces-doubles-rows.md) | 2027-01-09 | fixed | inputs/78 |
| [An updated row was listed as a bad record](bugs/workers/an-updated-row-was-listed-as-a-bad-record.md) | 2027-01-09 | fixed | rows/46 |
| [Another partition's round ended a large transaction](bugs/workers/another-partitions-round-ended-a-large-transaction.md) | 2027-01-09 | fixed | keyed/97 |
| [Bad records were published dead after their upload had failed](bugs/workers/a-failed-upload-lost-bad-records.md) | 2027-01-09 | fixed | faults/45 |
| [CSV was misread in two ways](bugs/workers/csv-was-misread-in-two-ways.md) | 2027-01-09 | fixed | inputs/30 |
| [Changing one option of a keyed table dropped its order](bugs/workers/changing-one-option-dropped-the-order.md) | 2027-01-09 | fixed | keyed/21 |
| [Completing updates stopped a lane, or ended every pool](bugs/workers/completing-updates-stopped-lanes-and-pools.md) | 2027-01-09 | fixed | keyed/09, stress/02 |
| [Debezium's old values showed in a column that was added again](bugs/workers/debeziums-old-values-showed-in-a-column-added-again.md) | 2027-01-09 | fixed | keyed/42 |
| [Dropped columns starved a statement](bugs/workers/dropped-columns-starved-a-statement.md) | 2027-01-09 | fixed | rows/97 |
| [Hidden and uncommitted files were loaded](bugs/workers/hidden-and-uncommitted-files-were-loaded.md) | 2027-01-09 | fixed | inputs/09, inputs/10, inputs/11, inputs/12 |
| [Hot lanes got too little of a round](bugs/workers/hot-lanes-got-too-little-of-a-round.md) | 2027-01-09 | fixed | K36 |
| [Keying a table lost a row that followed its key's delete](bugs/workers/keying-lost-a-row-that-followed-its-delete.md) | 2027-01-09 | fixed | catalog/01 |
| [Keying a table passed over deletes that its log had](bugs/workers/keying-passed-over-deletes.md) | 2027-01-09 | fixed | catalog/04, keyed/44 |
| [Keying applied an older tombstone once it was trimmed](bugs/workers/keying-applied-an-older-tombstone-once-it-was-trimmed.md) | 2027-01-09 | fixed | keyed/73, keyed/47 |
| [Keying kept an updated replay of a deleted key](bugs/workers/keying-kept-an-updated-replay-of-a-deleted-key.md) | 2027-01-09 | fixed | keyed/88 |
| [Keying kept the older of two updated rows](bugs/workers/keying-kept-the-older-of-two-updated-rows.md) | 2027-01-09 | fixed | keyed/89 |
| [Keying let a replayed delete take a later INSERT](bugs/workers/keying-let-a-replayed-delete-take-a-later-insert.md) | 2027-01-09 | fixed | keyed/87 |
| [Loaded and completed rows won ties as a statement's do](bugs/workers/loaded-and-completed-rows-won-ties.md) | 2027-01-09 | fixed | keyed/07, keyed/08 |
| [Long values that PostgreSQL left out were lost or guessed](bugs/workers/long-values-were-lost-or-guessed.md) | 2027-01-09 | fixed | keyed/03, keyed/04, keyed/05, keyed/20, keyed/25 |
| [Near doubles were taken for a failed ingest's rows](bugs/workers/near-doubles-were-taken-for-a-failed-ingests-rows.md) | 2027-01-09 | fixed | inputs/65 |
| [One equal row ends another job's live ingest](bugs/workers/one-equal-row-ends-another-jobs-live-ingest.md) | 2027-01-09 | fixed | inputs/63 |
| [One hung read stopped every later reader](bugs/workers/one-hung-read-stopped-every-later-reader.md) | 2027-01-09 | fixed | rows/15 |
| [One slow count kept the health wrong](bugs/workers/one-slow-count-kept-the-health-wrong.md) | 2027-01-09 | fixed | newcomer/06 |
| [Parquet values were changed to fit](bugs/workers/parquet-values-were-changed-to-fit.md) | 2027-01-09 | fixed | inputs/17 |
| [Publishers, sweeps and erasers went around the guard against a catalog that went back](bugs/workers/some-writers-went-around-the-guard.md) | 2027-01-09 | fixed | recovery/03, recovery/31, leads/10 |
| [Remembered deletes did not name their order](bugs/workers/graves-did-not-name-their-order.md) | 2027-01-09 | fixed | keyed/10, keyed/11, K7 |
| [Replaced cached files stayed under an old pin, and in an idle catalog](bugs/workers/replaced-cached-files-stayed-under-an-old-pin.md) | 2027-01-09 | fixed | suspects/16 |
| [Schema changes starve a keyed publisher](bugs/workers/schema-changes-starve-a-keyed-publisher.md) | 2027-01-09 | open | suspects/62, keyed/49 |
| [Shifting deferred keys lost rows](bugs/workers/shifting-deferred-keys-lost-rows.md) | 2027-01-09 | fixed | keyed/22 |
| [The collector went on while a large row store lacked a row](bugs/workers/large-row-stores-were-counted-in-turns.md) | 2027-01-09 | fixed | K3 |
| [The health counted deleted rows](bugs/workers/the-health-counted-deleted-rows.md) | 2027-01-09 | fixed | newcomer/06 |
| [The health omitted bad records that had been published](bugs/workers/the-health-omitted-published-bad-records.md) | 2027-01-09 | fixed | rows/19, K45 |
| [The last release cannot key a table again](bugs/workers/the-last-release-could-not-key-a-table-again.md) | 2027-01-09 | fixed | keyed/65 |
| [With the guide's connector settings alone, long arrays stopped a lane](bugs/workers/the-guides-connector-left-long-arrays-out.md) | 2027-01-09 | fixed | keyed/05 |
| [`changes` printed a replayed row again](bugs/workers/changes-repeated-a-replayed-row.md) | 2027-01-09 | fixed | leads/03, K9 |
| [A column that was added again before level 18 has no position](bugs/workers/a-column-added-again-before-level-18-has-no-position.md) | 2027-01-10 | fixed | keyed/92 |
| [A guess about a Debezium delete lost rows](bugs/workers/a-guess-about-a-debezium-delete-lost-rows.md) | 2027-01-10 | fixed | keyed/48 |
| [A mover's `--once` never ended beside a steady producer](bugs/workers/a-movers-once-never-ended-beside-a-producer.md) | 2027-01-10 | fixed |  |
| [A pool leaked each manifest's schema](bugs/workers/a-pool-leaked-each-manifests-schema.md) | 2027-01-10 | fixed |  |
| [A position outlived its server](bugs/workers/a-position-outlived-its-server.md) | 2027-01-10 | fixed | keyed/93 |
| [A purge ended before forgotten deletes were erased](bugs/workers/a-purge-ended-before-forgotten-deletes-were-erased.md) | 2027-01-10 | fixed |  |
| [A remapped order outdated every later change](bugs/workers/a-remapped-order-outdated-every-later-change.md) | 2027-01-10 | fixed |  |
| [A restore forgot finished ingests](bugs/workers/a-restore-forgot-finished-ingests.md) | 2027-01-10 | fixed |  |
| [A snapshot's null was published as its default](bugs/workers/a-snapshots-null-was-published-as-its-default.md) | 2027-01-10 | fixed | keyed/84 |
| [A widened float stopped trimming](bugs/workers/a-widened-float-stopped-trimming.md) | 2027-01-10 | fixed | stress/02 |
| [An expiry stopped a follower for good](bugs/workers/an-expiry-stopped-a-follower-for-good.md) | 2027-01-10 | fixed |  |
| [Defaults hid losses and leaks](bugs/workers/defaults-hid-losses.md) | 2027-01-10 | fixed |  |
| [Keying dropped a key's latest row](bugs/workers/keying-dropped-a-keys-latest-row.md) | 2027-01-10 | fixed |  |
| [Keying missed deletes that its log lacked](bugs/workers/keying-missed-deletes-that-its-log-lacked.md) | 2027-01-10 | fixed | keyed/47, keyed/80 |
| [`--once` ended before its work was done](bugs/workers/once-ended-before-its-work-was-done.md) | 2027-01-10 | fixed | outside/03, outside/11 |
