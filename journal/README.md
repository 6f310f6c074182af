# The journal

## Bugs

Each file says who found the bug, how it showed, its cause, the fix, its test and its cost. The letter of an id is its kind: **A** lost data,
**B** a wrong answer, **C** a security hole, **D** a stop of the catalog, **E** a stop of workers, queries or clients. **N** marks later finds of
any kind. All were fixed, except for the README's [known issues](../docs/known-issues.md).

| Id | What went wrong |
|---|---|
| A1 | [A question mark in a location deleted other tables' files](a-question-mark-deleted-other-tables-files.md) |
| A2 | [A mover handed rows off into an unmounted disk](a-mover-handed-rows-off-into-an-unmounted-disk.md) |
| A3 | [The log was trimmed while its rows were nowhere else](the-log-was-trimmed-while-its-rows-were-nowhere-else.md) |
| A4 | [A commit was saved in another cluster](a-commit-was-saved-in-another-cluster.md) |
| A5 | [An inbox applied a file again, over later writes](an-inbox-applied-a-file-again.md) |
| A6 | [A repeated ingest looked for its rows by their values](a-repeated-ingest-went-by-values.md) |
| A7 | [A repeated ingest skipped rows after a restore](a-repeated-ingest-skipped-rows-after-a-restore.md) |
| A8 | [A mended input was ingested twice](a-mended-input-was-ingested-twice.md) |
| A9 | [An ingest doubled rows in Kafka](an-ingest-doubled-rows-in-kafka.md) |
| A10 | [A process wrote to a SQLite file that had been replaced](a-process-wrote-to-a-sqlite-file-that-was-replaced.md) |
| A11 | [A flipped bit erased the rest of a voter's log](a-flipped-bit-erased-the-rest-of-a-log.md) |
| A12 | [A log that was put back from a copy went unnoticed](a-log-that-was-put-back-went-unnoticed.md) |
| A13 | [The loss of the holds' topic let a collector trim another table's rows](the-holds-topic-could-be-lost.md) |
| A14 | [The check of a backup dropped a column](a-check-dropped-a-column.md) |
| A15 | [The old catalog's collector deleted the restored catalog's rows](the-old-collector-deleted-restored-rows.md) |
| A16 | [After a restore, the collector deleted the only copy of later rows](a-restore-deleted-later-rows.md) |
| A17 | [A salvage erased a saved write](a-salvage-erased-a-saved-write.md) |
| A18 | [The way back from a lagging standby lost saved rows](the-way-back-from-a-standby-lost-rows.md) |
| A19 | [The leader ended a live pin](the-leader-ended-a-live-pin.md) |
| A20 | [A retention merged the tables at one location](a-retention-merged-the-tables-at-one-location.md) |
| A21 | [A relocation left a saved write behind](a-relocation-left-a-saved-write-behind.md) |
| A22 | [The collector erased rows after the catalog went back](the-collector-erased-rows-after-the-catalog-went-back.md) |
| A23 | [The documented way out of a truncated log skipped new records](the-way-out-of-a-truncation-skipped-new-records.md) |
| A24 | [An old backup brought back no row, and one lost file ended a table](an-old-backup-brought-back-no-row.md) |
| A25 | [One short reply from S3 ended a table](one-short-reply-ended-a-table.md) |
| A26 | [A topic's own retention deleted confirmed rows](a-topics-retention-deleted-confirmed-rows.md) |
| A27 | [A mover's clock decided whether a restore was safe](a-movers-clock-decided-a-restore.md) |
| A28 | [A voter acknowledged entries that it did not store](a-voter-acknowledged-what-it-did-not-store.md) |
| A29 | [After Kafka was put back from a copy, a collector trimmed another table's rows](a-restore-of-kafka-forgot-a-hold.md) |
| A30 | [After a restore, the collector trimmed the only copy of a later column](a-restore-let-the-collector-trim-a-later-column.md) |
| A31 | [A new table made the holds' topic again, and its collector trimmed an older table's rows](a-new-table-made-the-holds-topic-again.md) |
| A32 | [A catalog that went back erased a lane's last write, and its drop deleted forgotten rows](a-catalog-that-went-back-erased-a-lanes-last-write.md) |
| A33 | [A collector trimmed the rows of a table whose hold was lost](a-lost-hold-went-unnoticed.md) |
| A34 | [After a row store was salvaged, the collector trimmed the log that had its rows](a-salvaged-row-stores-log-was-trimmed.md) |
| A35 | [The collector freed rows that a mover had not copied](the-collector-freed-rows-that-a-mover-had-not-copied.md) |
| A36 | [A salvage missed a store that came after its backup](a-salvage-missed-a-store-that-came-after-its-backup.md) |
| B1 | [A timestamp that was bound through JDBC arrived in January 1970](a-bound-timestamp-arrived-in-1970.md) |
| B2 | [The Spark plugin decoded a renamed column with the type of its successor](spark-decoded-a-renamed-column-with-another-type.md) |
| B3 | [JDBC read another instant outside UTC](jdbc-read-another-instant-outside-utc.md) |
| B4 | [Bound parameters changed their values](bound-parameters-changed-their-values.md) |
| B5 | [A prepared query with a parameter returned other columns](a-prepared-query-returned-other-columns.md) |
| B6 | [A secured pool could not add a lane](a-secured-pool-could-not-add-a-lane.md) |
| B7 | [Stock engines lost rows once they had moved](stock-engines-lost-moved-rows.md) |
| B8 | [A second log read a renamed column as null](a-second-log-read-a-renamed-column-as-null.md) |
| B9 | [A log that was attached again lost its marks](a-log-attached-again-lost-its-marks.md) |
| B10 | [Exit code 3 followed saved changes](exit-code-3-followed-saved-changes.md) |
| B11 | [`verify` passed a table that lacked rows](verify-passed-a-table-that-lacked-rows.md) |
| B12 | [A job took over another job's pin](a-job-took-over-another-jobs-pin.md) |
| B13 | [An earlier client read a garbled cut](an-earlier-client-read-a-garbled-cut.md) |
| B14 | [A flipped bit reached stock engines, and running queries](a-flipped-bit-reached-stock-engines.md) |
| B15 | [The checksums of an attached file's pages were ignored](attached-page-checksums-were-ignored.md) |
| B16 | [An attachment doubled rows, or showed an old snapshot](an-attachment-doubled-rows.md) |
| B17 | [A quarantined copy wrote to the original's log](a-quarantined-copy-wrote-to-the-originals-log.md) |
| B18 | [A read replica served a table from a history that was given up](replica-served-a-history-that-was-given-up.md) |
| B19 | [Tables in `temp`, `system`, `memory` and `information_schema` could not be queried](tables-in-duckdbs-own-namespaces-could-not-be-queried.md) |
| B20 | [A file that was piped into `fedcat sql` read as empty](a-piped-file-read-as-empty.md) |
| B21 | [A restore was hidden from readers](a-restore-was-hidden-from-readers.md) |
| B22 | [A pinned cut promised too long](a-pinned-cut-promised-too-long.md) |
| B23 | [A repeated `--key` was dropped](a-repeated-key-was-dropped.md) |
| B24 | [Another tenant's troubled tables hid one's own](another-tenants-troubled-tables-hid-ones-own.md) |
| B25 | [A correction left a row in another lane](a-correction-left-a-row-in-another-lane.md) |
| B26 | [A publish without an identity let other rows show](a-publish-without-an-identity-showed-other-rows.md) |
| B27 | [A saved commit was reported as `forbidden`](saved-commit-was-reported-as-forbidden.md) |
| B28 | [Two stagings shared a revision](two-stagings-shared-a-revision.md) |
| B29 | [Widening a remapped float changed values](widening-a-remapped-float-changed-values.md) |
| B30 | [A unique field's key could be guessed](a-unique-fields-key-could-be-guessed.md) |
| B31 | [`SHOW TABLES` ignored the version](show-tables-ignored-the-version.md) |
| B32 | [The way out of a truncation doubled the rows of sound lanes](allowing-an-overlap-doubled-sound-lanes.md) |
| B33 | [Spark missed attached rows under a filter on a UUID](spark-missed-attached-rows-by-uuid.md) |
| B34 | [A commit that was answered `overloaded` was saved](overloaded-commit-was-saved.md) |
| B35 | [Spark skipped an attached file that held -0.0](spark-skipped-an-attached-negative-zero.md) |
| B36 | [`verify` could not tell lost rows from markers](verify-could-not-tell-lost-rows-from-markers.md) |
| B37 | [JDBC cut a bound timestamp to milliseconds](jdbc-cut-a-bound-timestamp.md) |
| B38 | [Flink lost -0.0 under a filter, and cut times](flink-lost-negative-zero.md) |
| B39 | [A pipe whose name a query computed read as empty](a-pipe-with-a-computed-name-read-as-empty.md) |
| B40 | [An ingest that froze early wrote its rows again](an-ingest-that-froze-early-wrote-its-rows-again.md) |
| B41 | [A table's changes listed only its recent rows](a-list-of-changes-had-only-recent-rows.md) |
| B41 | [Infinity printed as a year, and a variant as Java's text](infinity-printed-as-a-year.md) |
| B42 | [JDBC cut a fraction that was bound to a bigint](jdbc-cut-a-fraction-bound-to-a-bigint.md) |
| B43 | [Spark skipped an attached file that held NaN](spark-skipped-an-attached-nan.md) |
| B44 | [A flipped bit in a footer made a column read as nulls](a-flipped-bit-in-a-footer-read-as-nulls.md) |
| B45 | [JDBC read another day, or another time](jdbc-read-another-day-or-time.md) |
| B46 | [Trino lost a float that was -0.0](trino-lost-a-float-that-was-negative-zero.md) |
| B47 | [A salvage doubled rows after a remap](a-salvage-doubled-rows-after-a-remap.md) |
| B48 | [Nothing says which column a producer meant](nothing-says-which-column-a-producer-meant.md) |
| B49 | [`verify` never counted a topic again](verify-never-counted-a-topic-again.md) |
| B50 | [A salvage undid corrections from before its backup](a-salvage-undid-corrections-from-before-its-backup.md) |
| B51 | [A second salvage doubled rows](a-second-salvage-doubled-rows.md) |
| C1 | [The SQL server handed out its freed memory](the-sql-server-handed-out-freed-memory.md) |
| C2 | [Shared processes opened any store that a tenant named](shared-processes-opened-any-store.md) |
| C3 | [A tenant's links were followed](a-tenants-links-were-followed.md) |
| C4 | [One small commit ended every voter](one-small-commit-ended-every-voter.md) |
| C5 | [Wide tables ended every voter](wide-tables-ended-every-voter.md) |
| C6 | [Strangers took a voter's open files, and wedged the SQL server](strangers-took-a-voters-open-files.md) |
| C7 | [A restore revived revoked keys and grants unasked](a-restore-revived-keys-and-grants.md) |
| C8 | [One query ended the SQL server, held its slots for hours, or took 30 times its memory](one-query-ended-the-sql-server.md) |
| C9 | [One tenant used up what all share](one-tenant-used-up-what-all-share.md) |
| C10 | [Any reader's pin stopped all collection](any-reader-stopped-all-collection.md) |
| C11 | [Every user of the machine could read spilled rows and a node's data](other-users-could-read-spilled-rows.md) |
| C12 | [A replica's certificate was as good as the operator's key](a-replicas-certificate-was-as-good-as-the-operators-key.md) |
| C13 | [A schema registry's password reached readers](registry-password-reached-readers.md) |
| C14 | [A refusal showed another table's location](a-refusal-showed-another-tables-location.md) |
| C15 | [Any writer could report a table healthy](any-writer-could-report-a-table-healthy.md) |
| C16 | [A step of the clock kept a withdrawn key](a-step-of-the-clock-kept-a-withdrawn-key.md) |
| C17 | [Dropped sources and pins were in no budget](dropped-sources-and-pins-were-in-no-budget.md) |
| C18 | [One table's writer took its neighbours' claims](one-tables-writer-took-its-neighbours-claims.md) |
| C19 | [One tenant's commits got everybody's pins refused](one-tenants-commits-refused-everybodys-pins.md) |
| C20 | [A single worker copied another tenant's log](single-workers-opened-any-store.md) |
| C21 | [A raced link had SQLite delete the rows of a lane with plain names](a-raced-link-deleted-a-plain-lanes-rows.md) |
| C21 | [A raced link had SQLite delete another lane's rows](a-raced-link-deleted-another-lanes-rows.md) |
| C22 | [A read replica's certificate was sent the operator's key](a-replicas-certificate-was-sent-the-operators-key.md) |
| C23 | [The writer of one table used up the history and the grants of its namespace](the-writer-of-one-table-used-up-its-namespaces-history.md) |
| C24 | [A former reader stopped the trimming of another tenant's log](a-former-reader-stopped-the-trimming-of-a-log.md) |
| D1 | [A follower refused what it had applied](a-follower-refused-what-it-had-applied.md) |
| D2 | [A newcomer counted before it could vote](a-newcomer-counted-before-it-could-vote.md) |
| D3 | [A leader's damaged snapshot spread to its followers](a-damaged-snapshot-spread-to-followers.md) |
| D4 | [A leader's read error halted its follower](a-leaders-read-error-halted-a-follower.md) |
| D5 | [A failed write at the end of a copy made a follower delete its log](a-failed-copy-deleted-the-log.md) |
| D6 | [A catalog could not be loaded again](a-catalog-could-not-be-loaded-again.md) |
| D7 | [A follower had no room for a snapshot](a-follower-had-no-room-for-a-snapshot.md) |
| D8 | [A restarted leader behind a relay never served](a-leader-behind-a-relay-never-served.md) |
| D9 | [A voter withdrew although a change of voters needed it](a-needed-voter-withdrew.md) |
| D10 | [A large message never crossed a slow link](a-large-message-never-crossed-a-slow-link.md) |
| D12 | [A commit that was sent without a majority applied later](a-commit-without-a-majority-applied-later.md) |
| D13 | [One of two voters came back empty, and both waited for an operator](one-of-two-voters-waited-for-an-operator.md) |
| D14 | [A read replica asked frozen voters in turn](a-replica-asked-frozen-voters-in-turn.md) |
| D15 | [A removal counted on a voter that stored nothing](a-removal-counted-on-a-voter-that-stored-nothing.md) |
| D16 | [Writes queued behind a slow disk](writes-queued-behind-a-slow-disk.md) |
| D17 | [A halt in the fuzz test is still unexplained](a-halt-in-the-fuzz-test-is-unexplained.md) |
| D18 | [A sole voter without its file of votes led in an old term](a-sole-voter-without-its-vote-file-led-in-an-old-term.md) |
| D19 | [A removed voter of the same name outdated its successor's witness](a-removed-namesake-outdated-the-witness.md) |
| D20 | [A late removal undid an add that had changed nothing](a-late-removal-undid-an-add-that-changed-nothing.md) |
| E1 | [The demo passed and never exited](the-demo-waited-for-a-stranger.md) |
| E2 | [The first use of S3 failed on another library's thread](the-first-use-of-s3-failed-on-a-foreign-thread.md) |
| E3 | [Backlogs of large rows, and wide tables, ended every pool](backlogs-and-wide-tables-ended-pools.md) |
| E4 | [A worker that hung in a store kept its claims](a-hung-worker-kept-its-claims.md) |
| E5 | [A pool took and kept tables that it could not reach](a-pool-kept-tables-that-it-could-not-reach.md) |
| E6 | [One failure at the start disabled a process for good](one-failure-at-the-start-disabled-a-process.md) |
| E7 | [After a restore, a row store refused every writer](a-restored-row-store-refused-every-writer.md) |
| E8 | [One record stopped all lanes of its block](one-record-stopped-all-lanes-of-its-block.md) |
| E9 | [An ingest across a dropped and added column made its table unreadable](an-ingest-across-a-new-column-broke-its-table.md) |
| E10 | [A Kafka location at another service's port ended pools and fronts](a-kafka-location-at-another-port-ended-pools.md) |
| E11 | [A store that had filled its disk was never collected](a-store-that-filled-its-disk-was-never-collected.md) |
| E12 | [A pause sealed a SQLite lane for good](a-pause-sealed-a-sqlite-lane-for-good.md) |
| E13 | [A frozen query stopped the writers of a PostgreSQL lane](a-frozen-query-stopped-postgres-writers.md) |
| E14 | [One dead store blocked the front and the folds, and a query waited for a silent cache](a-dead-store-blocked-other-tables.md) |
| E15 | [Deleting the cache failed queries](deleting-the-cache-failed-queries.md) |
| E16 | [A dropped table was never freed after a pool's restart or a restore](a-dropped-table-was-never-freed.md) |
| E17 | [A refused check held the original's log for ever](a-refused-check-held-the-originals-log.md) |
| E18 | [An old floor refused the new records of a truncated log](an-old-floor-refused-a-truncated-log.md) |
| E19 | [A row from the future held back its lane](a-row-from-the-future-held-back-its-lane.md) |
| E20 | [`fedcat up` left dead services, orphans and half-founded clusters](up-left-dead-services.md) |
| E21 | [Clients failed beside a healthy catalog](clients-failed-beside-a-healthy-catalog.md) |
| E22 | [In the Python client, threads starved and a retry after a crash failed](python-threads-starved-and-retries-failed.md) |
| E23 | [A JWT with many groups was refused](a-jwt-with-many-groups-was-refused.md) |
| E24 | [One bad value closed a table to the front](one-bad-value-closed-the-front.md) |
| E25 | [Files at a former location, and those that a server had open, were never freed](files-at-a-former-location-were-never-freed.md) |
| E26 | [Adding a column closed a table with attached history to the front](an-added-column-closed-the-front.md) |
| E27 | [Trino was denied a table with a capital in its name](trino-was-denied-a-name-with-a-capital.md) |
| E28 | [A running mover wrote inside an Iceberg table](a-running-mover-wrote-inside-an-iceberg-table.md) |
| E29 | [Replacing every column refused a hand-off](replacing-every-column-refused-a-hand-off.md) |
| E30 | [Lanes without partitions stopped a Kafka log](lanes-without-partitions-stopped-a-kafka-log.md) |
| E31 | [A publication of all tables stopped the row store](a-publication-stopped-the-row-store.md) |
| E32 | [A pool never took up mended credentials](a-pool-never-took-up-mended-credentials.md) |
| E33 | [A table named `metadata` stopped its neighbours](a-table-named-metadata-stopped-its-neighbours.md) |
| E34 | [One fold under a fast clock stopped all later ones](a-fold-under-a-fast-clock-stopped-all-later-ones.md) |
| E35 | [A step of the clock cut processes off from Kafka](a-step-of-the-clock-cut-processes-off-from-kafka.md) |
| E36 | [One 401 ended a long query's attempts to keep its pin](one-401-ended-a-querys-pin.md) |
| E37 | [A Latin-1 locale wrote rows into another directory](a-latin-1-locale-wrote-rows-into-another-directory.md) |
| E38 | [A front that was paused served files that had been collected](a-paused-front-served-collected-files.md) |
| E39 | [A column that was added again after a restore read the lost column's values](a-column-added-again-after-a-restore-read-old-values.md) |
| E40 | [An old floor refused a lane that was filled again](an-old-floor-refused-a-lane-that-was-filled-again.md) |
| E41 | [A file of corrections to large rows ended every pool](corrections-of-large-rows-ended-every-pool.md) |
| E42 | [Rows of a megabyte in PostgreSQL ended every pool](large-rows-in-postgres-ended-every-pool.md) |
| E43 | [Large records that did not compress ended every pool](records-that-did-not-compress-ended-every-pool.md) |
| E44 | [One table's drops made a neighbour's files stay for good](one-tables-drops-made-a-neighbours-files-stay.md) |
| E45 | [Pools of one namespace took nothing over from each other](pools-of-one-namespace-took-nothing-over.md) |
| E46 | [A column that the owner added too closed a table to the front](a-column-that-the-owner-added-too-closed-the-front.md) |
| E47 | [A login or a compressed batch could fill the heap](a-login-or-a-compressed-batch-could-fill-the-heap.md) |
| N1 | [A cached table kept its old schema in Spark](a-cached-table-kept-its-schema-in-spark.md) |
| N2 | [Spark let go of a cut before an iterator or an RDD had read it](spark-let-go-of-a-cut-before-reading-it.md) |
| N3 | [A voter that was restored later undid every commit](a-later-restore-undid-every-commit.md) |
| N4 | [`verify` failed a sound table](verify-failed-a-sound-table.md) |
| N5 | [`cluster up` founded a second catalog beside the first](up-founded-a-second-catalog.md) |
| N6 | [A dropped column stopped a restored lane](a-dropped-column-stopped-a-restored-lane.md) |
| N7 | [Truncating a date by the hour lost rows](truncating-a-date-lost-rows.md) |
| N8 | [A query could not be cancelled once it streamed](a-streaming-query-could-not-be-cancelled.md) |
| N9 | [An id that the budget had pushed out applied again](an-evicted-id-applied-again.md) |
| N10 | [The survey passed a row store whose rows had been removed](the-survey-passed-an-emptied-row-store.md) |
| N11 | [An old floor refused a local log's new records](an-old-floor-refused-a-local-logs-new-records.md) |
| N12 | [Repairing one table hid a truncation from another](repairing-one-table-hid-a-truncation-from-another.md) |
| N13 | [A repeated ingest skipped rows that a salvage had given up](a-repeated-ingest-skipped-rows-that-a-salvage-gave-up.md) |
| N14 | [A leader that paused once was sent a copy of every write that waited](paused-leader-was-sent-copies-of-all-writes.md) |
| N15 | [A text lost its Unicode spaces after a comment with an apostrophe](a-text-lost-its-unicode-spaces.md) |
| N16 | [Other spellings of `SHOW TABLES` listed no table](show-tables-listed-none.md) |
| N17 | [A table that was lifted first trimmed the rows of one in quarantine](a-lifted-table-trimmed-a-quarantined-tables-rows.md) |
| N18 | [A trial copy's new table trimmed the original's rows](a-trial-copys-new-table-trimmed-the-originals-rows.md) |
| N19 | [A slow correction was taken for a hung one, in every try](a-slow-correction-was-taken-for-hung.md) |
| N20 | [`table relocate` took a copy of a log that lacked its middle](relocate-took-half-a-copy-of-a-log.md) |
| N21 | [A SQLite lane that was put back slowly stayed lost](a-lane-that-was-put-back-slowly-stayed-lost.md) |
| N22 | [A salvage doubted an ingest that had written nothing](a-salvage-doubted-an-ingest-that-wrote-nothing.md) |
| N23 | [The Java client failed a cut with an old 401 or 403](the-java-client-replayed-an-old-refusal.md) |
| N24 | [An ingest was confirmed although PostgreSQL had dropped its revision](a-trigger-dropped-a-saved-revision.md) |
| N25 | [A name in `temp` meant something else](a-name-in-temp-meant-something-else.md) |
| N26 | [One tenant's unread rows stopped all others' large rows](unread-rows-stopped-other-tenants-large-rows.md) |
| N27 | [A cleaned temporary directory broke a runner](a-cleaned-temporary-directory-broke-a-runner.md) |
| N28 | [A killed SQL server left its runner's files](a-killed-sql-server-left-its-runners-files.md) |
| N34 | [A salvage let the collector free the last copy of a lost file's rows](a-salvage-let-the-collector-free-the-last-copy.md) |
| N35 | [A salvage gave up records that could be read](a-salvage-gave-up-records-that-could-be-read.md) |
| N36 | [A salvage doubled the rows of a renamed log](a-salvage-doubled-the-rows-of-a-renamed-log.md) |
| N37 | [A salvage called a broken log sound](a-salvage-called-a-broken-log-sound.md) |
| N41 | [Pools with their own keys took nothing over](pools-with-their-own-keys-took-nothing-over.md) |
| N42 | [One certificate announced hundreds of nodes](one-certificate-announced-hundreds-of-nodes.md) |
| N43 | [One table's dropped sources stopped its neighbours](one-tables-dropped-sources-stopped-its-neighbours.md) |
| N50 | [A correction claimed a wide row store lane by lane](a-correction-claimed-a-wide-store-lane-by-lane.md) |
| N51 | [`verify` failed a sound table while its topic was trimmed](verify-failed-while-a-topic-was-trimmed.md) |
| N52 | [Dropping a salvaged table freed the last copy of its lost rows](a-drop-freed-what-a-salvage-had-kept.md) |
| N54 | [A salvage called a log with a hole sound](a-salvage-called-a-log-with-a-hole-sound.md) |
| N55 | [A salvage doubled the rows of a renamed log that had lost a column](a-salvage-doubled-rows-that-had-lost-a-column.md) |
| N56 | [A salvage preferred a record to its corrected row in a second file store](a-salvage-undid-a-correction-in-a-second-file-store.md) |
| N57 | [A column that was added between two restores showed the values of a lost one](a-column-added-between-two-restores-showed-lost-values.md) |
| N58 | [A salvage emptied a column whose values the log still had](a-salvage-emptied-a-column-that-the-log-had.md) |
| N58 | [A salvage took a former log's rows for records of the present one](a-salvage-left-out-a-former-logs-rows.md) |
| N58 | [A salvage missed the lanes that a row store was given after the backup](a-salvage-missed-lanes-added-after-the-backup.md) |
| N59 | [A salvage took another restore's rows for its own](a-salvage-took-another-restores-rows.md) |
| N59 | [A second restore of one backup got no row back](a-second-restore-of-one-backup-got-no-row-back.md) |
| N59 | [Checking an older backup spoiled the salvage of a newer one](checking-an-older-backup-spoiled-a-newer-one.md) |
| N60 | [A forgotten table's keep mark stopped a shared log for ever](a-forgotten-tables-keep-mark-stayed-for-ever.md) |
| N61 | [A publish with the revision 0 erased a lane's revision](a-publish-erased-a-lanes-revision.md) |
| N61 | [A quiet Kafka lane kept the weak mark of an earlier release](a-quiet-lane-kept-an-earlier-releases-mark.md) |
| N61 | [An upgraded table moved its first rows into an unmounted disk](an-upgraded-table-moved-rows-into-an-unmounted-disk.md) |
| N61 | [`verify` counted the positions that a log had skipped as lost rows](verify-counted-skipped-positions-as-lost.md) |
| N62 | [A relay fed a removed voter of the same name, and a saved commit was lost](a-relay-fed-a-removed-namesake.md) |
| N63 | [A read replica counted a removed voter of the same name, and served a stale cut](a-round-counted-a-removed-namesake.md) |
| N78 | [The local PostgreSQL did not start again on a busy machine](postgres-did-not-start-again-on-a-busy-machine.md) |
| N86 | [A signal to the SQL server and its runners ended queries without their grace](a-signal-to-the-runners-ended-their-queries.md) |
| N94 | [Through the connector, Trino lost rows of a join on floats](trino-lost-rows-of-a-join-on-floats.md) |
| N95 | [`fedcat sql` answered from another catalog](sql-answered-from-another-catalog.md) |
| N96 | [A cancelled commit was confirmed without the synchronous standby](a-cancelled-commit-was-confirmed-without-the-standby.md) |
| N97 | [`table relocate` took a copy of a row store with damaged values](relocate-took-a-copy-with-damaged-values.md) |
| N98 | [A trigger dropped a lane's bookkeeping, and the write was saved](a-trigger-dropped-a-lanes-bookkeeping.md) |
| N99 | [A constant of over 20 million characters failed its query](a-long-constant-failed-its-query.md) |
| N100 | [A running mover decoded Avro with a former scale](a-running-mover-decoded-avro-with-a-former-scale.md) |
| N101 | [A table in the namespace `recurring` meant a `WITH RECURSIVE` clause](a-table-in-recurring-meant-the-with-clause.md) |
| N102 | [`fedcat sql` missed an attached file's NaN rows](sql-missed-an-attached-files-nan-rows.md) |
| N103 | [A detached source was freed without a search for its rows](a-detached-source-was-freed-without-a-search.md) |
| N104 | [A restored column read the values of its successor](a-restored-column-read-its-successors-values.md) |
| N109 | [A stale route led a read round to a removed voter of the same name](a-stale-route-led-to-a-removed-namesake.md) |
| N110 | [A file store that was attached later closed its table to the front](a-later-file-store-closed-the-front.md) |
| N111 | [The Python client gave up a live pin after an outage](python-gave-up-a-live-pin-after-an-outage.md) |
| N112 | [A half-fed old disk passed for complete, and saved commits were lost](a-half-fed-old-disk-passed-for-complete.md) |
| N113 | [A slow link to PostgreSQL failed every read](a-slow-link-to-postgres-failed-every-read.md) |
| N114 | [A restored copy freed the original's dropped table](a-trial-copy-freed-the-originals-dropped-table.md) |
| N115 | [A replica's certificate could hold up the roll call](signs-of-life-held-up-the-roll-call.md) |
| N116 | [A second restore nulled a column that the first had saved](a-second-restore-nulled-a-column.md) |
| N117 | [A lost catalog's note spared the search for copies](a-lost-catalogs-note-spared-the-search-for-copies.md) |
| N120 | [A salvage nulled a column when two lost catalogs had each dropped one](two-lost-catalogs-each-dropped-a-column.md) |
| N121 | [A widening showed another column's values](a-widening-showed-another-columns-values.md) |
| N130 | [A stale proof spared the search for copies](a-stale-proof-spared-the-search-for-copies.md) |
| N132 | [Deleted rows were freed before the search for them](deleted-rows-were-freed-before-the-search-for-them.md) |
| N133 | [A source without recorded bounds was freed without a search](a-source-without-recorded-bounds-was-freed-without-a-search.md) |
| N134 | [Two collectors of a dropped table failed each other](two-collectors-of-a-dropped-table-failed-each-other.md) |
| N135 | [Each change of credentials left a store's client open](changed-credentials-left-a-client-open.md) |
| N140 | [JDBC rounded a decimal half as a double](jdbc-rounded-a-decimal-half-as-a-double.md) |
| N141 | [JDBC read a nested date as a number](jdbc-read-a-nested-date-as-a-number.md) |
| N142 | [A dollar sign in a name cost a text its Unicode spaces](a-dollar-in-a-name-cost-a-text-its-unicode-spaces.md) |
| N143 | [A killed process left copies of rows on the disk](a-killed-process-left-copies-of-rows.md) |
| N144 | [A first file store of its own closed a table to the front](a-first-own-file-store-closed-the-front.md) |
| N145 | [A tenant's metadata file ended the pool and the front](a-tenants-metadata-file-ended-the-pool-and-the-front.md) |
| N146 | [A forged manifest or footer could fill the heap](a-forged-manifest-or-footer-could-fill-the-heap.md) |
| N147 | [DuckDB rewrote two rare filters wrongly](duckdb-rewrote-two-rare-filters-wrongly.md) |
| N151 | [A removed voter of the same name shared the witness](a-removed-namesake-shared-the-witness.md) |
| N152 | [A late removal undid an add that was confirmed afterwards](a-late-removal-undid-a-confirmed-add.md) |
| N153 | [A JWT outlived the key that signed it](a-jwt-outlived-the-key-that-signed-it.md) |
| N154 | [The Python client gave up on a healthy catalog](the-python-client-gave-up-on-a-healthy-catalog.md) |
| N160 | [One tenant filled the front's heap](one-tenant-filled-the-fronts-heap.md) |
| N161 | [The documents said to delete metadata that was in use](the-documents-said-to-delete-metadata-in-use.md) |
| N162 | [A retention ended the voters](a-retention-ended-the-voters.md) |
| N163 | [Dropped tables filled a pool's heap](dropped-tables-filled-a-pools-heap.md) |
| N164 | [A salvage was refused on an emptied partition](a-salvage-was-refused-on-an-emptied-partition.md) |
| N165 | [A salvage left rows to a log that lacked them](a-salvage-left-rows-to-a-log-that-lacked-them.md) |
| N166 | [A write came before the salvage of a new lane](a-write-came-before-the-salvage-of-a-new-lane.md) |
| N167 | [One publish ended the pool and the front](one-publish-ended-the-pool-and-the-front.md) |
| N168 | [The schema storm could not know a field's salt](the-schema-storm-could-not-know-a-salt.md) |
| N169 | [A date could begin with a sign and a zero](a-date-could-begin-with-a-sign-and-a-zero.md) |
| N170 | [A damaged copy of an attached file was served for good](a-damaged-copy-was-served-for-good.md) |
| N171 | [A salvage rounded a float that was widened after the backup](a-salvage-rounded-a-widened-float.md) |
| N172 | [A collected column stopped a salvage](a-collected-column-stopped-a-salvage.md) |
| N173 | [A check advised discarding a log that a salvage needed](a-check-advised-discarding-a-log.md) |
| N174 | [A column showed what the restore of an older backup wrote under its id](a-column-showed-an-older-restores-values.md) |
| N175 | [A salvage took a snapshot from before a loss](a-salvage-took-a-snapshot-from-before-a-loss.md) |
| N176 | [A salvage left nulls that the log could fill](a-salvage-left-nulls-that-the-log-could-fill.md) |
| N177 | [A salvage left out what the restore of an older backup had moved](a-salvage-left-out-what-an-older-restore-moved.md) |
| N178 | [A salvage revived the lost catalog's rows](a-salvage-revived-the-lost-catalogs-rows.md) |
| N179 | [A salvage was stuck after two other salvages](a-salvage-was-stuck-after-two-other-salvages.md) |
| N180 | [A replacement that had added a voter said that nothing had changed](a-replacement-that-had-added-a-voter-said-that-nothing-had-changed.md) |
| N181 | [A replica's questions filled the voters' heaps](a-replicas-questions-filled-the-voters-heaps.md) |
| N182 | [An upgraded leader never served](an-upgraded-leader-never-served.md) |
| N183 | [Distant voters elect for ever](distant-voters-elect-for-ever.md) |
| N184 | [A sound backup was called damaged](a-sound-backup-was-called-damaged.md) |
| N190 | [A salvage left rows to a log that had gone back and grown again](a-salvage-left-rows-to-a-log-that-had-grown-again.md) |
| N192 | [A relocation ended what a salvage kept](a-relocation-ended-what-a-salvage-kept.md) |
| N193 | [A renamed log was kept for records that its table never took](a-renamed-log-was-kept-for-records-that-it-never-took.md) |
| N200 | [JDBC bound the next day](jdbc-bound-the-next-day.md) |
| N201 | [Stock Spark fails on a reserved name](stock-spark-fails-on-a-reserved-name.md) |
| N202 | [An emoji in a name was garbled](an-emoji-in-a-name-was-garbled.md) |
| N203 | [A long numeral held a pool's slots](a-long-numeral-held-a-pools-slots.md) |
| N204 | [A forged frame ended the pool and the front](a-forged-frame-ended-the-pool-and-the-front.md) |
| N205, N206 | [An endless round stopped its queue](an-endless-round-stopped-its-queue.md) |
| N207 | [Many holds filled a pool's heap](many-holds-filled-a-pools-heap.md) |
| N210 | [An earlier reader of binary cuts decoded another table](an-earlier-reader-decoded-another-table.md) |
| N211 | [One table stopped a pool's planning for all](one-table-stopped-a-pools-planning.md) |
| N212 | [A confirmed large value could not be read](a-confirmed-large-value-could-not-be-read.md) |
| N213 | [DuckDB's threads had no class loader](duckdbs-threads-had-no-class-loader.md) |
| N214 | [Long names of manifests filled a pool](long-names-of-manifests-filled-a-pool.md) |
| N215 | [Verify passed an empty lane that had lost writes](verify-passed-an-empty-lane-that-had-lost-writes.md) |
| N216 | [A failback revived rows that were given up](a-failback-revived-rows-that-were-given-up.md) |
| N220 | [A roster that was made again forgot the other tables](a-new-roster-forgot-the-other-tables.md) |
| N221 | [Holds that were posted again forgot the missing tables](new-holds-forgot-the-missing-tables.md) |
| N225 | [A remapped new column showed a lost column's values](a-remapped-new-column-showed-a-lost-ones-values.md) |
| N226 | [A detached store took the note of the table's places along](a-detached-store-took-the-note-of-places-along.md) |
| N227 | [A salvage missed a field that came after its backup](a-salvage-missed-a-field-that-came-after-its-backup.md) |
| N228 | [A renamed log was kept for records that its table never took, if it was detached again](a-renamed-log-was-kept-for-records-that-it-never-took.md) |
| N223 | [A change of the voters hid that it may have been saved](a-change-of-the-voters-hid-that-it-may-be-saved.md) |
| N235, N237 | [A row of many long values ended every pool](a-row-of-many-long-values-ended-every-pool.md) |
| N236 | [Publishes at the limit still ended the front](publishes-at-the-limit-ended-the-front.md) |
| N238 | [A row that nearly fills the heap](a-row-of-many-long-values-ended-every-pool.md) |
| N240 | [A salvage brought nothing back from a detached log](a-salvage-brought-nothing-back-from-a-detached-log.md) |
| N241 | [A salvage missed a log that was relocated after its backup](a-salvage-missed-a-relocated-log.md) |
| N242 | [A collector missed holds that had never existed](a-collector-missed-holds-that-never-existed.md) |
| N243 | [A relocated store lacked the marker that its backup knew](a-relocated-store-lacked-the-backups-marker.md) |
| N244, N245, N246 | [Writers did not wait for a salvage](writers-did-not-wait-for-a-salvage.md) |
| N247 | [A forced salvage doubled rows](a-forced-salvage-doubled-rows.md) |
| N248 | [A second restore lets a write strand rows](a-second-restore-lets-a-write-strand-rows.md) |
| N249 | [A long record stops a salvage that does not need it](a-long-record-stops-a-salvage.md) |
| N250 | [A forced salvage doubled rows, under a new log of the same name](a-forced-salvage-doubled-rows.md) |
| N251 | [Three finds of the last check](three-finds-of-the-last-check.md) |
| N252 | [Three finds of the last check](three-finds-of-the-last-check.md) |
| N253 | [Three finds of the last check](three-finds-of-the-last-check.md) |

## Decisions and measurements

- [Decode a record before it is published](decisions/decode-before-publishing.md)
- [What the workers could do before that](runs/workers-before-segments.md)
- [A snapshot costs only its change](decisions/a-snapshot-costs-only-its-change.md)
- [A cut names its dead origins](decisions/dead-origins.md)
- [From a Kafka record to Parquet](decisions/log-to-parquet.md)
- [A log's fields say how to read them](decisions/a-logs-fields.md)
- [The check of the promises misjudged two runs](the-check-of-the-promises-misjudged-two-runs.md)
- [What a key that may only read can still do](hostile-readers.md)
- [A leader that goes wrong serves until the next comparison](a-leader-that-went-wrong-served-until-the-next-comparison.md)
- [Overload stops service, but harms no data](overload-stops-service-but-harms-no-data.md)
- [A Raft log of our own](log-store.md)
- [A SQL server for other people's queries](sql-server.md)
- [A catalog for Spark](spark.md)
- [A connector for Trino](trino.md)
- [A cut in one round trip between zones](one-round-trip.md)
- [A disk that hangs](stalled-disks.md)
- [A fair yardstick](a-fair-yardstick.md)
- [A float that is widened while its rows are in the log](widened-floats.md)
- [A front that keeps up with the log](a-front-that-keeps-up.md)
- [A garbled reply from a broker could end a pool](a-garbled-reply-from-a-broker-could-end-a-pool.md)
- [A large state](a-large-state.md)
- [A leader kept the buffers that it had sent](a-leader-kept-the-buffers-that-it-had-sent.md)
- [A log that no writer can block](log-without-locks.md)
- [A memory budget for replies](reply-memory.md)
- [A mover that lies about its files](a-mover-that-lies-about-its-files.md)
- [A running hash of what was applied](running-hash.md)
- [A voter that cannot reach the leader](partial-partitions.md)
- [Admission control](admission.md)
- [An outage on one machine](an-outage-on-one-machine.md)
- [Applying only what the log holds](applying-only-the-log.md)
- [Backup and restore](backup-and-restore.md)
- [Bursts of commits](bursts-of-commits.md)
- [Checking a write's grants where it enters](forbidden-writes.md)
- [Checking access](checking-access.md)
- [Checking every cut of a benchmark](checking-every-cut.md)
- [Checking that a log is still the log that was published](checking-a-log.md)
- [Checking the state machine](checking-the-state-machine.md)
- [Checkpoints and lost rows](checkpoints-and-lost-rows.md)
- [Commuting manifests](commuting-manifests.md)
- [Corrections and hand-offs](corrections-and-hand-offs.md)
- [Decoding the log and the row store once](decode-once.md)
- [Faults on one machine, without root](local-faults.md)
- [Flat memory](flat-memory.md)
- [Forty terabytes of history](large-history.md)
- [Founding and the witness on Kubernetes](kubernetes.md)
- [From the log to Parquet](writing-parquet.md)
- [Generational ZGC](generational-zgc.md)
- [Getting past a frozen SQLite writer](frozen-sqlite-writers.md)
- [History as changes, not copies](history-as-changes.md)
- [History on disk](history-on-disk.md)
- [Holding entries back](holding-back.md)
- [How a cut becomes SQL](sql-on-duckdb.md)
- [How bin/fedcat builds and starts](launcher.md)
- [How the demo knows that it passed](the-demo.md)
- [Judging histories](judging-histories.md)
- [Kafka, PostgreSQL and S3 behind the same three interfaces](real-stores.md)
- [Living beside an Iceberg table's owner](attached-tables.md)
- [Lost writes and damage in row stores](lost-writes-in-row-stores.md)
- [Measuring on busy hosts](busy-hosts.md)
- [Old and empty disks](old-disks.md)
- [One Raft group, not shards](one-group.md)
- [Overload](overload.md)
- [Pins without writes](pins-without-writes.md)
- [Planning a query from memory](planning-from-memory.md)
- [Readers and writers together](decisions/readers-and-writers-together.md)
- [Warm queries](decisions/warm-queries.md), and [the figures before them](runs/queries-before-warm-engines.md)
- [Quick elections](quick-elections.md)
- [Read replicas](read-replicas.md)
- [Repeating an ingest](repeating-an-ingest.md)
- [Restarting](restarting.md)
- [Retention updates](retention-updates.md)
- [Retry-safe ids in bounded memory](retry-safe-ids.md)
- [SOFAJRaft, with our own transport](raft-library.md)
- [Schema changes while work is in flight](schema-changes-in-flight.md)
- [Sending on time](sending-on-time.md)
- [Sharing an event loop between principals](sharing-an-event-loop.md)
- [Short pauses](short-pauses.md)
- [Showing a cut to any Iceberg engine](iceberg-rest-front.md)
- [Stopping a node](stopping-a-node.md)
- [Tables as the bytes that they travel as](packed-tables.md)
- [Testing the gate](testing-the-gate.md)
- [Testing the promises on real processes](acceptance-tests.md)
- [The baseline](the-baseline.md)
- [The cache and the front under faults](cache-and-front-under-faults.md)
- [The differential test](the-differential-test.md)
- [The first round of tuning](first-tuning.md)
- [The health of tables](table-health.md)
- [The larger runs](larger-runs.md)
- [The leader counted writes against its heap that it never took](the-leader-counted-writes-that-it-never-took.md)
- [The pipeline at 400,000 events a second](the-pipeline.md)
- [The read barrier](read-barrier.md)
- [The second round of tuning](second-tuning.md)
- [The speed of a commit](commit-speed.md)
- [The whole range](the-whole-range.md)
- [Thin replicas](thin-replicas.md)
- [Throttling in the client](throttling.md)
- [Two catalogs at one location](catalog-id.md)
- [Two tables at one location](shared-locations.md)
- [Values that do not depend on where or how fedcat runs](values-that-do-not-change.md)
- [Watching a cluster without slowing it](watching-without-cost.md)
- [What a cut in JSON costs](json-cuts.md)
- [What a pause is made of](what-a-pause-is-made-of.md)
- [What a query through the cache still paid for](query-overheads.md)
- [What an added column costs](added-columns.md)
- [What fedcat verify can prove](verifying-a-cut.md)
- [Where a replica's cut waits](a-replicas-wait.md)
- [Flink orders strings in two ways](flink-orders-strings-in-two-ways.md)
- [Where the threads run](thread-placement.md)
- [Which optimizations earn their place](earning-their-place.md)
- [Witnesses left on former hosts](former-hosts.md)
- [Worker pools](worker-pools.md)
- [A wide row or a long key stopped its lane](bugs/stores/wide-rows-and-long-keys.md)
- [Rows enter, leave and change in a row store in bulk](decisions/rows-in-bulk.md)
- [Workers take turns](workers-take-turns.md)
