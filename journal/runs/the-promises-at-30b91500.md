# The promises at 30b91500

Date: 2027-01-09. Area: testing. Status: past.

An independent reader listed these. The scripts of open bugs, and the entries of bugs, cite them by number.

At commit 30b91500, from the brief and the documents alone. Nothing here was checked against the code. Of `docs/openapi.yaml`, only the general rules are listed, not each route.

Sources are in brackets, as file#heading. A lower-case file name without a directory is under `docs/`. §1.1 is that number in `docs/promises.md`; its exceptions are in that section's "Limits". **brief** marks the brief's own promises, and **user** the user's further requirements. "But" begins the stated exceptions. "Level" means format level.

## Assumptions

The promises hold while nodes are killed, frozen, restarted or cut off, and messages are lost, late, repeated or reordered [promises.md#what-they-rest-on], provided that:

- A1. Disks keep what they synced. At most a minority of voters' disks are old, empty or damaged at once.
- A2. Monotonic clocks run at nearly the true rate.
- A3. Writers' files hold what their commits say, only the collector deletes, and stores keep what they acknowledged.
- A4. Nobody vouches wrongly, founds twice, runs a member twice, restarts a removed voter unerased, or copies or rolls back a witness.
- A5. Nobody hostile holds a voter's or the operator's key, or reaches an unsecured port.

No rate or latency is promised beyond §5.2 and §9.8. Only §11 holds across a restore.

## The catalog

### Commits

- **P1.** **brief** A commit is answered `saved` only after a majority has synced it, and is never lost. [§1.1]
- **P2.** **brief** Every fresh cut asked for later, on any node, includes it. So do other catalog reads. [§1.2, §1.4] But not node status, activity or metrics.
- **P3.** **brief** A commit applies fully or not at all, across its tables, acknowledged or not. [§1.3]
- **P4.** A request takes effect at most once under one id, for ever. `refused` means that it never will. [§6.1] But not without an id.
- **P5.** A retry gets the first outcome for 15 minutes, across failovers and restarts, and afterwards `forgotten`. [§6.2, §6.3] But sooner if outcomes fill their budget.
- **P6.** Another request under a remembered id gets 422, and an id over a minute ahead gets 400. [§6.4]
- **P7.** Bad input gets a stable code and an expected/found message, and changes nothing. [§8.1, §8.2]
- **P8.** No single request stops a node. [§8.3] But a voter's Raft message is obeyed.
- **P9.** Unknown, repeated or missing keys, and input that is not UTF-8, are `malformed`. [openapi.yaml, info]
- **P10.** The listed limits hold, such as 4 MiB a request, 1,024 changes, 16 sources, 128 tables a cut, and a day's lifetime. [promises.md#8-bad-input]
- **P11.** What the voters could not hold is refused as `over_budget`. A request that raises no use never is. [admission.md#budgets]
- **P12.** An overloaded node answers 503 at once with a hint, and that request has no effect. [admission.md]

### Cuts and versions

- **P13.** **brief** A cut is exactly one version, equal on every node, in JSON and binary. [§2.1]
- **P14.** **brief** Every published, undeleted row is in exactly one source, even if a mover crashes between copy and commit. No bound goes back. [§2.3]
- **P15.** **brief** Every cut has one schema, mapped in every source, even if a column is added during 64 hand-offs. [§2.2]
- **P16.** From level 12, a hand-off whose counts do not add up to its ranges is refused. [§2.3] But not one to nowhere.
- **P17.** A hand-off or fold changes no row and drops no later correction. Work under an older schema is saved only if it reads the same. [§2.4]
- **P18.** Hand-offs on different lanes never refuse each other. Adding, renaming, dropping or widening a column refuses none in flight. [§2.5] But remaps, float to double, 4,096 manifests, `range_corrected`.
- **P19.** **brief** Each saved commit raises the version by one, and nothing else does. Later commits get higher versions. [§3.1, §3.2]
- **P20.** **brief** A fresh cut asked for after another was received is never older, whatever the client or node. [§3.3]
- **P21.** History lists each saved commit above the horizon once, in order. Following `through` misses and repeats none, or gets `below_horizon`. [§7.1–7.3]
- **P22.** A `wait_ms` request returns once there is a commit, and later cuts include it. [§7.4] But a lagging node may hear late.

### Claims and pins

- **P23.** Tokens only rise. A lane has at most one live claim of each kind, and a file store one. [§4.1, §4.2]
- **P24.** An ended claim never lives again. Taking over some of its lanes ends all of it. [§4.3]
- **P25.** **brief** A commit under a superseded claim, as from a mover paused for 20 seconds, is refused and never applies. [§4.4] But a retry of a saved one says `saved`.
- **P26.** No claim or pin expires before its `ttl_ms` of real time. [§4.5, §5.5] But it may last longer.
- **P27.** **brief** Without a majority no cut is served or commit saved. A write sent and answered meanwhile never applies. [§5.1]
- **P28.** A running node without a majority answers 503 within 2 seconds. [§5.2] But not voter changes or waits.
- **P29.** **brief** A served cut's data stays for 10 minutes from its request, also without a majority. [§5.3] But the retention is configurable.
- **P30.** The horizon never goes back, passes a live pin, or moves without a majority. [§5.4]
- **P31.** Any version from the horizon on can be pinned and read. Only expiry, release or a restore ends a pin. [§5.5] But `over_budget`, tenants' limits.
- **P32.** The collector deletes nothing that a version from the horizon on uses, and no file of a live or future claim. [§5.6]
- **P33.** Without pins the horizon advances, and a collector frees what only older versions used. [§5.7] But no time is given.
- **P34.** A scan through a released pin may fail, but never returns fewer rows. [runbook.md#a-horizon-held-back]

### Nodes and replicas

- **P35.** **user** Killing, pausing, cutting off or restarting a node costs time, never a right answer. [promises.md#what-they-rest-on]
- **P36.** **user** A voter with an old or empty disk catches up before it answers, and elects no leader that lacks a saved commit. [§9.1, §9.9] But not a rebooted sole voter.
- **P37.** **user** Confirmed or irreplaceable data is never lost. Recomputable data is done without, never waited for. [§1.1; cache.md]
- **P38.** A connected majority of cleared voters serves by itself, also after kills. A voter that reaches one of them serves by relay. [§9.2]
- **P39.** A voter without a current witness stays closed until all others answer, and names them in `waiting_for`. [§9.3]
- **P40.** An empty directory never founds a cluster. Different cluster ids never exchange data or votes. [§9.4]
- **P41.** A node with a failed, full or damaged disk stops or repairs itself, never answers from bad data, and harms no other. [§9.5; runbook.md#a-full-disk]
- **P42.** Voters are added, removed and replaced while serving. An add is answered 200 only once cleared. Timed-out commands may be repeated. [§9.6; operating.md#changing-the-voters]
- **P43.** After SIGTERM a node hands over, fails no Java call, and exits with 143 within five seconds. [§9.7; operating.md#stopping-a-node]
- **P44.** A voter with a stalled disk withdraws within 3 seconds, and returns by itself. [§9.8] But not if it is needed, or all disks are slow.
- **P45.** A node that diverges from the majority shows no client its state, and exits with 70. [§9.10] But a memory flip shows only in outcomes.
- **P46.** A read replica answers as a voter would, and is never stale. [§10.1] But 503 for tables over 12 MiB or beyond its cache.
- **P47.** A replica never counts in a majority, keeps nothing on disk, and catches up before answering. [§10.2, §10.3]
- **P48.** No replica holds up voters or other replicas. One that reaches a serving voter serves reads. [§10.4, §10.5]
- **P49.** Voters list a started replica, and drop a stopped one, within a few seconds. [§10.6] But with security, only named ones.

## Stores and workers

- **P50.** A killed or frozen process corrupts no store. Writes are durable before their commit. A read gives every row in its bounds, or fails. [stores.md]
- **P51.** Workers may be killed, frozen or duplicated without costing a row, and outlast outages of the catalog or stores. [workers.md]
- **P52.** Tables, even of different catalogs, may share a location. No log is trimmed past what one of them needs. [stores.md#locations; stores.md#lost-holds] But two cases of lost holds.
- **P53.** No row is written into an empty mount point or an older copy of a store. [stores/README.md#guards] But `--no-check`.
- **P54.** Locations with secrets, inside an Iceberg table, or (logs and row stores) on NFS are refused. So is a relative path to an existing log. [stores.md#locations; real-stores.md#settings-and-credentials]
- **P55.** A full store disk loses nothing, is still collected, and resumes by itself. [stores.md#locations]
- **P56.** `table relocate` refuses a wrong or incomplete copy, and a copy of a topic. [stores.md#changing-a-location]
- **P57.** A source with unmoved rows is detached only with `--discard`. A log cannot return below what has moved. [stores.md#adding-and-removing-a-source] But `--allow-overlap`.
- **P58.** A replaced, truncated, compacted or prematurely trimmed log gives an error, and nothing is published, moved or deleted because of it. [real-stores.md#when-a-topic-changes-under-a-table]
- **P59.** A row store that lost writes, or whose rows were altered, fails scans and corrections, and never gives wrong rows. [stores/README.md#the-row-store] But forged checksums.
- **P60.** Every byte of fedcat's data files is checksummed, and readers check the columns that they read. [stores/README.md#the-file-store]
- **P61.** Only committed Kafka records count. New partitions are taken up by themselves. A topic with limited retention is refused. [real-stores.md#kafka] But `?retention=accept`.
- **P62.** A topic is trimmed only with `?trim=true` and `table trim --yes`, and only of moved records behind the horizon. [real-stores.md#trimming]
- **P63.** In PostgreSQL fedcat touches only its own schemas. No setting, trigger or rule changes a value or loses a write unnoticed. [real-stores.md#postgresql; stores/README.md#in-kafka-and-postgresql]
- **P64.** Store credentials are reloaded within about a second. A missing or malformed file keeps the old ones. [real-stores.md#settings-and-credentials]
- **P65.** Rows leave only under a move policy, stay at least `leave`, and should move by `leave` plus `every`. [workers.md#a-pool-for-all-tables]
- **P66.** Other pools take a dead or frozen pool's tables after 10 s (heavy ones 2 s, SIGTERM at once), and a stuck table after 20 s. [workers.md#a-pool-for-all-tables]
- **P67.** A hung worker gives up its claim, and its late commit is refused. [workers/README.md#a-worker-that-hangs]
- **P68.** A broken table delays no other. [workers/README.md#the-pool] But endless rounds.
- **P69.** The collector frees nothing while any store lacks what the newest cut says, or if the catalog went back. [workers/README.md#the-survey] But large row stores are counted in turns.
- **P70.** Rows that a mover did not copy are kept, named by `verify`, and exportable. [workers/README.md#rows-that-a-mover-did-not-copy] But values are not compared.
- **P71.** Dropped tables and detached sources stay readable while pinned, and are then freed. Log records and attached files stay. [workers.md#dropped-tables-and-detached-sources] But only within a week.

## Busy logs and the cache

- **P72.** The cache changes no answer, and its files stay while a cut that may read them is pinned. [cache.md#what-you-can-rely-on] But its writers can forge answers.
- **P73.** The cache may be deleted at any time, and its rewriting begins within ten seconds. [cache.md#what-you-can-rely-on] But the front's snapshots fail.
- **P74.** fedcat's engines read around a missing, damaged or silent cached file, and it is replaced. [workers/README.md#filling-the-cache] But plugins may fail on late damage.
- **P75.** From level 13, nothing written to `cache/` makes a hand-off store other rows. [promises.md#busy-logs]
- **P76.** A file store that fails or hangs stops no publish. [promises.md#busy-logs]
- **P77.** A dead or frozen publisher's share of a heavy log is free after 1.5 s of catalog clock. [promises.md#busy-logs]
- **P78.** `verify`, collectors and movers report a store's loss even while the cache answers. [cache.md#what-you-can-rely-on]

## Ingest, corrections and loads

- **P79.** A failed or killed ingest can be repeated anywhere, also with its bad row mended, and neither doubles nor loses a row. [ingest.md#repeat-an-ingest] But changed or similar inputs need `--id`.
- **P80.** After exit code 0, the same input is written again. [ingest.md#repeat-an-ingest]
- **P81.** Of two overlapping runs of one input, one fails with `progress_changed`. [ingest.md#repeat-an-ingest] But not within a commit's time of the other's success.
- **P82.** A repeat stops and names the rows in doubt after a restore, a salvage or a change of rows that went in. [ingest.md#repeat-an-ingest]
- **P83.** A bad row or unknown column stops an ingest, which names it and counts the rows that went in. Missing columns are null. [ingest.md#what-ingest-reads]
- **P84.** Parquet values must fit exactly. In CSV an empty field is null and `""` is empty. Rows may have 20 million characters. [ingest.md#what-ingest-reads]
- **P85.** Ingests and corrections need no running worker. [ingest.md]
- **P86.** Up to 100,000 corrections apply in order as one commit, each to every row with its key. [ingest.md#correct-many-rows]
- **P87.** A correction misses only keys that the table's own stores lack. Misses are listed, with exit code 6, or 3 if all missed. [§13.3; ingest.md#correct-many-rows] But it needs `edit`, level 12 and no `--source`.
- **P88.** An inbox applies each file once, in name order, and moves it to `done/` or `rejected/`. [ingest.md#correct-through-an-inbox] But only with exactly one row store.
- **P89.** A load adds each file's rows once, however often killed, repeated or run concurrently. [promises.md#loads-and-layouts] But only the last 20,000 files; `--again`; restores.
- **P90.** A load changes no value to make it fit. [promises.md#loads-and-layouts] But text is rounded to floats.
- **P91.** Up to 4 GiB load as one commit, and a larger load resumes. Keyed tables are refused. [backfill.md#run-it-again]
- **P92.** `partition_by`, `sort_by` and `table layout` change no row or answer, and let every engine skip files. [backfill.md#read-a-days-files-for-a-day]

## Edits, purge, keyed tables, changes and bad records

- **P93.** `UPDATE`, `DELETE` and `INSERT` read one cut and are one commit or none, wherever the rows are. [§13.1] But not attached history; a million new rows at most.
- **P94.** No later cut shows a deleted or replaced row. Earlier cuts are unchanged. [§13.2]
- **P95.** No hand-off, fold, compaction, correction or other edit undoes an edit, or is undone by it. [§13.3] But a restore undoes it.
- **P96.** A statement runs again if its rows or schema changed, and leaves later rows alone. An `UPDATE` that matches a row several times fails. [changing-rows.md]
- **P97.** Deleted records stay deleted when their log is attached again. [changing-rows.md#errors] But truncated lanes may need `--new-from`.
- **P98.** After a successful purge, no store or cache holds a row that was dead, or corrected away, when it began. [§13.4] But the places that it names.
- **P99.** Without `--wait`, purge exits with 3 if rows are left, or 6 if it also saved a change. [changing-rows.md#erase-deleted-rows]
- **P100.** `changes` prints each row once for one cursor, which moves only after the output. Updated rows come as new. [§13.5; changing-rows.md#follow-the-changes] But restores, detaches and salvages.
- **P101.** `changes` exits with 3 if a correction may have changed a printed row. `--deletes` lists edited rows as they were. [changing-rows.md#follow-the-changes] But that needs the last run's version.
- **P102.** A keyed table has each key at most once in every cut and engine, as its records and statements leave it in commit order. [§13.7]
- **P103.** With `order_by`, an older record changes nothing, and none at or below a remembered delete revives its key. [§13.8] But a null order always wins.
- **P104.** A statement that would double a key fails. With `order_by`, replays undo no `UPDATE` or `DELETE`. [keyed-tables.md#what-else-applies] But rows or records without an order.
- **P105.** Debezium's envelopes and tombstones are applied, and a long value left out of an update is kept. [keyed-tables.md#from-debezium] But not `TRUNCATE` or compacted topics.
- **P106.** `table upsert --drop-duplicates` keeps each key's highest order, then a statement's row, then the lane's last, while queries go on. [keyed-tables.md#make-an-existing-table-keyed]
- **P107.** A keyed table whose keys do not fit the heap waits and says so, while others go on. [keyed-tables.md#what-else-applies]
- **P108.** By default a bad record fails queries that read it, names its place, and stops only its lane. [topics.md#bad-records]
- **P109.** With `set_aside`, no cut shows a bad record, and its bytes are durable first and stay until moved or dropped. [§13.6] But later remaps.
- **P110.** A record that may be sound, being too long or lacking its registry, is never set aside. [topics.md#bad-records]

## Types, mappings and nested columns

- **P111.** JSON, Avro and Protobuf values read as the type table says, in years 1 to 9999. Decimals are never rounded. Keys cannot be null. [tables.md#columns]
- **P112.** A producer's digits beyond microseconds are cut. `ingest` and `correct` refuse them. [tables.md#columns]
- **P113.** Columns read through a format, or from a key, header or timestamp, are equal in every store and reader. [promises.md#a-logs-fields]
- **P114.** Missing keys are null, and others ignored. A tombstone is no row, and stops nothing. [tables.md#a-logs-mapping; promises.md#a-logs-fields]
- **P115.** Each schema command is one commit, and works while rows move. Renames and widenings keep exact values. [tables.md#change-the-schema] But widening a remapped float is refused.
- **P116.** An added column is null in all existing rows, even log records with that key. [stores.md#added-columns] But lanes attached again after truncation.
- **P117.** Nested values, up to 32 deep, read the same everywhere, keeping nulls, empty lists and map order. [promises.md#nested-columns] But PyIceberg's null list of structs.
- **P118.** An added inner field changes no other value, and work begun without it is refused. [promises.md#nested-columns]
- **P119.** Writes of a field that a struct lacks are refused. A JSON map with a repeated key does not fit. [tables.md#nested-columns]
- **P120.** `--from-topic` and `--from-iceberg` print a definition, and create nothing. [tables.md#have-one-proposed]

## Attached tables

- **P121.** fedcat only reads an attached table. Detaching or dropping deletes none of its files. [lake.md]
- **P122.** A cut shows exactly one owner's snapshot, less its position, vector and equality deletes, in every reader. [promises.md#attached-tables] But a million equality deletes at most.
- **P123.** A followed table takes each new snapshot in one commit, keeps the last on failure, and goes back only if its owner does. [lake.md#following-the-owner; promises.md#attached-tables]
- **P124.** A pinned version shows its own snapshot, or fails if the owner expired it. [promises.md#attached-tables]
- **P125.** Attaching refuses rows that other sources hold. [lake.md] But `--no-check`, and later rows.
- **P126.** Other writers' files are converted or refused, never cast to another type, and unreliable bounds are ignored. [lake.md#other-writers-files] But nanoseconds are cut; plausible false bounds hide rows.
- **P127.** `--replace` needs `--accept-other-rows` unless the owner only rewrote files. [lake.md#following-the-owner]

## SQL, the SQL server and JDBC

- **P128.** A query reads one version of all its tables, and gives every row or an error. [querying.md#fedcat-sql]
- **P129.** A query renews its pin, and otherwise needs no catalog. `--at` reads any version from the horizon on. [querying.md#fedcat-sql]
- **P130.** `ingest` reads back what `--json` and `--csv` print. A `--parquet` file appears only on success. [querying.md#fedcat-sql]
- **P131.** `fedcat sql` refuses another catalog's server, and fails over between several URLs. [querying.md#fedcat-sql; sql-server.md]
- **P132.** A server's result ends without error only if complete. A kill fails only running queries, and SIGTERM gives them 20 seconds. [promises.md#the-sql-server; sql-server.md]
- **P133.** A query or statement reaches only tables granted to its caller, and no other file or setting. [promises.md#the-sql-server] But `--locations '*'`, and DuckDB's faults.
- **P134.** No query ends the server or exceeds its time or memory. A crash fails only its cause. [promises.md#the-sql-server; sql-server.md#limits]
- **P135.** Eight queries run at once, others wait up to 30 s, and one principal gets half. [sql-server.md#limits]
- **P136.** Statements are refused without `fedcat-autocommit=always`. [sql-server.md#changing-rows]
- **P137.** A batch of `INSERT ... VALUES` is one commit. Any other batch's error counts the saved rows. [sql-server.md#changing-rows]
- **P138.** A parameter arrives as sent, or the call fails. Values that JDBC would alter unseen are refused. [sql-server.md#values-in-jdbc] But opt-in properties; `BigDecimal` rounding.
- **P139.** A prepared statement fails if a schema change alters its columns or parameters. Cancelling, closing or disconnecting stops a query. [sql-server.md#connecting]

## The Iceberg REST front and the plugins

- **P140.** Each snapshot from any front is a fresh cut, with every row once, and its files stay for the retention. [promises.md#the-iceberg-rest-front] But engines' caches and faults.
- **P141.** No snapshot shows a deleted or replaced row, in Iceberg's format 2 or 3. [iceberg-rest.md#deleted-and-updated-rows]
- **P142.** A table that cannot be shown correctly is refused, as with 422 for clashing field ids or misleading statistics. [iceberg-rest.md#attached-tables]
- **P143.** Without a majority the front answers 503 after `--timeout`. Fronts keep no state, and any may be killed. [iceberg-rest.md#what-you-get]
- **P144.** Names with the same `-at-VERSION` come from one cut, pinned for at least 10 minutes. [iceberg-rest.md#reading-at-a-version]
- **P145.** The front refuses writes, and answers 500 naming a file that it finds damaged. [iceberg-rest.md#what-you-do-not-get]
- **P146.** Flink and Trino are refused values that they would get wrong, and Polars' decimal and time filters are right. [iceberg-rest.md#values-that-flink-gets-wrong] But opt-outs; Flink's string ranges.
- **P147.** The front checks the caller's grants on every request, vends no credentials, and answers 403 outside its locations. [iceberg-rest.md#security]
- **P148.** In both plugins a query reads one cut of all its tables, renews its pin, and gives every row or an error. [spark.md#what-a-query-can-count-on; trino.md#what-a-query-can-count-on] But only Spark 4.3 and Trino 483.
- **P149.** A DataFrame fails if a column that it reads was dropped or widened. `cache()` answers only until the table changes. [spark.md#what-a-query-can-count-on]
- **P150.** Trino's connector fails a query that reads a float `-0.0`. [trino.md#joins-on-floats] But `negative-zero=allow`.

## The Python and Java clients

- **P151.** **brief** One client delivers fresh cuts in version order, even when calls overlap. [§3.4]
- **P152.** One client talks to one catalog only, and fails once as `restored` after a restore. [§1.5] But a new client trusts its only answering address.
- **P153.** Writes go to node after node under one id. Only the catalog says refused; timeouts, and 401 or 403 on retries, are unknown. [python/README.md#what-it-keeps; security.md#when-a-change-takes-effect]
- **P154.** A Python job that recorded `new_request_id()` can resend its commit after a crash. [python/README.md#what-it-keeps]
- **P155.** Python renews claims and pins, sets `lost` when one ends, and never touches a later pin of that name. [python/README.md#what-it-keeps]
- **P156.** Under overload Java may fail cuts early, but never writes. Python waits out its timeout. [admission.md]
- **P157.** The Java client prefers its zone, and leaves a failed or slow node. [read-replicas.md#zones]

## Security

- **P158.** A secured node speaks only TLS, and every request needs a credential and a grant. [security.md] But health probes and the console's files.
- **P159.** Without security, nodes, fronts and SQL servers listen only on loopback. [security.md; sql-server.md#security; iceberg-rest.md#security] But `unsecured`.
- **P160.** An unsecured node refuses foreign `Origin` and `Host` headers. [server/README.md#without-security]
- **P161.** Each privilege allows only what its table lists, within its scope. Only the operator may vouch. [security.md#grants]
- **P162.** Only its own principal commits under a claim. Only that principal or an admin releases a claim or pin. [security.md#grants; ARCHITECTURE.md#the-rules-of-a-commit] But takeovers; reading through a pin.
- **P163.** A saved change of keys or grants binds every later read and write, also on open connections. [security.md#when-a-change-takes-effect] But running queries; `monitor` without a majority.
- **P164.** Clients send credentials only over `https`, and the catalog gets only the hash of a new key. [security.md#credentials]
- **P165.** A JWT needs the provider's signature, issuer, audience and an expiry. [security.md#credentials]
- **P166.** A tenant holds the horizon for at most six hours by default, however it renews. [security.md#pins]
- **P167.** Workers and servers of a secured catalog need a list of locations, open nothing outside it, and follow no link below it. [security.md#locations] But local tenants can stall lanes.
- **P168.** Certificates reload each second, and a mismatched pair keeps the last good one. [security.md#certificates]
- **P169.** A replica's key changes nothing, and clients are told only of named replicas. [security.md#read-replicas]
- **P170.** Principals take turns, and have quotas of connections, writes and pins. [security.md#settings] But floods slow others.

## Backups, restores and salvage

- **P171.** A backup is one version with every earlier commit. A damaged, short or unknown one is refused. [§11.1]
- **P172.** Voters with `backup_dir` back up by themselves. No commit, ingest or cut waits for a backup. [recovery.md#taking-backups; §11.7]
- **P173.** No collector frees what the newest backup names. [§11.7] But `--copy`, `backup release`, a topic's retention.
- **P174.** A restored cluster reuses no version, token or table id. Old requests are `forgotten`, and lost versions get `restored`. [§11.2, §11.3] But it needs a right wall clock.
- **P175.** A quarantined table can be queried or dropped, but not changed, claimed or collected. [§11.4]
- **P176.** `backup check` erases nothing, holds back a table that the old catalog still writes, and otherwise fences the old workers. [§11.5]
- **P177.** A table that passes the check is exactly its backup's version. Any other stays quarantined, with the reason. [§11.8] But changes without a notice.
- **P178.** After the first backup, a relocation or reused log key without a notice gets `notice_needed`. [§11.8]
- **P179.** What a restore or salvage finds stays until `backup discard --yes`, which needs the exact `--give-up` count. [§11.6]
- **P180.** `backup export` changes nothing, and writes exactly the kept rows that the table lacks. [§11.6; recovery.md#later-rows] But `missing` may hold refused or deleted rows.
- **P181.** A restore must be told whether to keep keys and grants. [recovery.md#restoring]
- **P182.** A salvage changes nothing without `--accept-loss`, adds no row, and refuses if a dead file is lost. [recovery.md#salvage]
- **P183.** If the catalog went back, workers fail and nothing is deleted, even after a drop. [recovery.md#a-catalog-that-went-back]

## Upgrades

- **P184.** **user** A program that follows an earlier release's documents keeps working. What it would misread is refused. [§12.3] But see L9.
- **P185.** **user** Data stored by an earlier release opens whole. [upgrading.md] But see L10.
- **P186.** Until `cluster upgrade`, this release and the one before share a cluster and each other's disks, so rollback works. [§12.1]
- **P187.** From level 11 or 12, the catalog serves throughout, and keeps history and pins. [upgrading.md]
- **P188.** `cluster upgrade` is refused while a node is silent or lacks the level. Afterwards old nodes serve nothing newer. [§12.2]
- **P189.** A feature above the catalog's level gets `level_too_low`. [upgrading.md]
- **P190.** An old client is refused a table with mapped fields or nested columns, never shown nulls, and keeps its other tables. [promises.md#a-logs-fields; promises.md#nested-columns]
- **P191.** Format 8 upgrades through a backup with its stores in place, and format 7 by export and ingest. [upgrading.md]

## The command line and operations

- **P192.** **brief** The system is written in Java. A JDK 17 alone builds it and runs the demo, which checks every value. [README.md]
- **P193.** Exit codes mean: 0 saved, 1 failed, 2 malformed, 3 refused, 4 unknown, 5 no majority, 6 partly done. After 2 or 3 nothing has changed. [cli.md#what-the-catalogs-commands-share]
- **P194.** Results go to standard output and all else to standard error. `--json` prints one line, also for refusals. [cli.md#what-the-catalogs-commands-share]
- **P195.** Repeated keys, second documents, tags and leading zeros in `-f` files are refused, as are unknown configuration keys. [cli.md#what-the-catalogs-commands-share; operating.md#the-configuration-file]
- **P196.** `up` starts only what is not running, avoids taken ports, and restarts crashed services. `cluster down` keeps the data. [cli.md#clusters]
- **P197.** `verify` reads every value, and exits with 1 on duplicates, overlaps, gaps, misfits, and endangered or missing data. [querying.md#fedcat-verify] But deletions may hide lost rows; overlaps are sampled.
- **P198.** `cluster status`, the console and `/healthz` need no majority. `/readyz` is 200 only if a majority just confirmed the node. [monitoring.md#liveness-and-readiness; operating.md#looking-at-a-cluster]
- **P199.** Health gives each table the first status that fits, with the reason for a failure. [monitoring.md#the-health-of-tables]
- **P200.** The number of metric series does not grow with tables, and a node never waits for its log output. [monitoring.md#metrics; monitoring.md#logs]
- **P201.** A skip-listed request changes nothing, and a mistyped line skips nothing. [runbook.md#an-entry-that-cannot-be-applied]
- **P202.** Under Helm, a voter that loses its disk catches up and never founds again. [kubernetes.md#installing] But never run on Kubernetes.
- **P203.** `bench` exits with 1 on any wrong answer. [benchmark.md#the-catalog]

## Where the documents promise less than the brief, or contradict each other

### Less than the brief or the user

- **L1.** The brief says that commits without a majority are refused. They end as *unknown*, and one that had passed its round may apply later. [brief, promise 5; §5 limits]
- **L2.** The brief keeps pinned cuts readable for 10 minutes. Fetching one again needs a majority. Its data can go sooner through an owner's expiry, `?retention=accept`, or a deleted cache under the front. [brief, promise 5; §5 limits; lake.md#following-the-owner; known-issues.md#open-bugs E15]
- **L3.** The brief says that no client gets an older version after a newer. For overlapping calls, only the Java and Python clients keep that. [brief, promise 3; §3 limits]
- **L4.** The brief has every query see every row once. Lying movers, hand-offs to nowhere and overlapping attached tables break that silently. Through the front, two tables or Flink's self-join are two cuts, and Flink and PyIceberg can misread. [brief, promise 2; A3; known-issues.md#limits-that-no-design-can-remove]
- **L5.** The user has every old disk catch up first. The documents exclude a majority of bad disks, a rebooted sole voter, memory snapshots and some returns to former hosts. [user; A1; §9 limits]
- **L6.** The user lets faults cost only time. A reboot while another voter is dead needs an operator, whose vouching can lose commits. [user; §9.3; known-issues.md#open-bugs D13]
- **L7.** The user allows no loss of confirmed data. Restores forget later commits, salvages undo corrections, and lost holds or `?retention=accept` lose records. [user; §11 limits; recovery.md#salvage; stores.md#lost-holds]
- **L8.** The user says to carry on without recomputable data. Stock engines fail on a missing cached file, plugins on a damaged one, and the front answers 503 until its copies exist. [user; known-issues.md#what-is-missing; iceberg-rest.md#attached-tables]
- **L9.** Earlier programs should keep working. The cut `v1`, `--checkpoints`, `--ignore-other-stores` and some Java signatures are gone. Earlier movers, relocations, discards and some YAML are refused. One `fedcat correct` can lock earlier clients out of a table. [user; §12.3; CHANGELOG.md#upgrade-steps]
- **L10.** Earlier data should open whole. Backups of formats 9 and 10 are refused, format 8 loses history and pins, and format 7 must be exported. Some attachments must be redone, and some files rewritten for the front. [user; CHANGELOG.md#upgrade-steps; upgrading.md]
- **L11.** The brief's rates and 40 TB are not promised. 400,000 events a second were tried for only 15 minutes. [brief; promises.md#not-promised; known-issues.md#what-has-not-been-tried]

### Contradictions

- **X1.** At level 13 cached rows read the same whatever is written to `cache/` [promises.md#busy-logs]. Yet its writers can forge answers, and what an `UPDATE` stores [known-issues.md#where-a-guard-ends].
- **X2.** Give a front a worker's stores file [iceberg-rest.md#a-first-query], or only the right to write `cache/` [cache.md#what-you-can-rely-on].
- **X3.** A 503 `overloaded` request has no effect [admission.md], but every 503 to a write is unknown [promises.md#6-three-outcomes].
- **X4.** An unknown commit is "safe to retry" [README.md#how-it-works], but only under its id; other commands must look first [cli.md#what-the-catalogs-commands-share].
- **X5.** Wall clocks decide nothing outside a restore [A2], but they expire credentials [security.md#when-a-change-takes-effect] and time moves [workers/README.md#how-they-share-the-work].
- **X6.** A collector frees what is behind the horizon [§5.7], but not while backups are late [runbook.md#paused-collection], nor under C24, N229 and E25 [known-issues.md#open-bugs].
- **X7.** No request stops a node [§8.3], but a bug in applying one stops every voter, and D17 is open [known-issues.md#where-service-stops].
- **X8.** A broken table delays no other [workers/README.md#the-pool], but one table can end a pool or front: N146, N238, E47 [known-issues.md#open-bugs].
- **X9.** Damaged data fails a query [querying.md#fedcat-sql], but flipped bits in attached files can pass unnoticed [known-issues.md#limits-that-no-design-can-remove].
- **X10.** A version's rows never change [§2.1, §13.2], but a cut from before `--set-aside` may omit bad records instead of failing [known-issues.md#where-service-stops].
- **X11.** `changes` prints each row once [§13.5], but repeats a replayed keyed row [known-issues.md#what-is-missing], and overlooks salvages [changing-rows.md#follow-the-changes].
- **X12.** A keyed table shows what its records leave, and replays change nothing [§13.7, §13.8]. But null orders win, and deletes that are set aside are not applied [keyed-tables.md].
- **X13.** A killed ingest never doubles, and equal input after success is written again [ingest.md#repeat-an-ingest]. But a changed repeat may double [known-issues.md#limits-that-no-design-can-remove], and after a kill at `Ingested` the next equal input writes nothing [workers/README.md#repeated-ingests].
- **X14.** Exit code 3 means refused by the catalog [cli.md#what-the-catalogs-commands-share], but `purge`, `changes` and `correct` use it for their own findings [changing-rows.md; ingest.md#correct-many-rows].
- **X15.** All `/v1` reads but two are linearizable [openapi.yaml, info], but `activity` is one node's belief [§1.4], and health rests on one node's reports [openapi.yaml, `/v1/health`].
- **X16.** Mixed clusters are promised for one release back [§12.1], but the steps cover two [upgrading.md].
- **X17.** The rule on which holds a collector passes over breaks off in mid-sentence [stores/README.md#under-a-list-of-locations], so it cannot be compared with [security.md#locations].
