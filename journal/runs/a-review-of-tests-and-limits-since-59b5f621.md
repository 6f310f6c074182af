# A review of tests and limits since 59b5f621

Date: 2027-01-09. Area: checks. Status: past.

An independent review of e60d6454, with the README of 147a182d. It is by reading alone: no test was run.

## Changed tests

| Test | As strict as before? |
|---|---|
| `RepeatedInputsIT.aRefusedInputLeavesTheNote…` | **No.** It dropped the `doubt` and "Upgrade this client", which guard earlier releases. The later a4db206f asserts both again, and is stricter. |
| `RepeatedInputsIT.aLaterCopyBeside…` | **Not for its old input.** `a (1).csv` was refused, and a new test now expects it to be skipped. So another day's equal download is left out, with a notice. [The decision](../decisions/knowing-an-input-again.md#which-file-it-is) rejects that rule for this reason, and still says "Not built". |
| `RepeatedIngestIT.aRepeatThatStartsAfresh…` | Yes. It passes over only the new note of origins. |
| `BudgetTest.anIdThatTheBudgetPushedOut…` | Yes, for a request that its sender may make. The old token's case changed with promise 6.4 at level 16. |
| `UpgradedKeyedTableIT` | Yes. The old assertion was the bug. The new one checks a file's name, and runs no earlier release. |
| `RestoredCatalogIT.aLaterTableBeside…` | Yes. It replaces a test, younger than 59b5f621, that asserted a bug. |
| `StoppedCollectorIT` | Yes. The list is still exact. |
| `ChangingVotersTest`, `StrandedHoldsIT`, `RestCatalogTest`, `RestoredEditsIT`, `SuspicionTimeoutTest` | Stricter. The old cases remain. |
| `ChangeStreamsLongIT`, `PurgeLeavesNothingLongIT`, `UpsertCommandIT`, `LeaderFailureDetectorTest`, `VotersOnlyTest`, `Cluster`, `ServedManifestsTest`, `HungWorkerIT`, `SharedLogHoldsIT`, `NoteTest`, `SimulationLongIT`, `test_refused.py` | Yes. Their set-up was rearranged, with the same assertions and timing. `ServedManifestsTest`'s table gained a name mapping. |
| `History`, `Races`, `upgrade/lib.sh`, `.ci/run` | Yes. Seeds from 2,000,000 on play a new workload. Every sample is still opened. |

Nothing in `stores/contract` changed.

## [The contradictions](the-promises-at-30b91500.md#contradictions)

| | Do the documents still disagree? | The stronger statement |
|---|---|---|
| X1 | Yes. "Whatever is written to `cache/`" does not except stock engines. | Fixed for SQL, statements and plugins. The rest is open, as `engines/74`. |
| X6 | Yes. 5.7 does not name the pause that 11.7 needs. | C24 is fixed, though its first entry says open. **Not in the README:** what is left of N229 (the gap, below) and of [E25](../bugs/workers/files-at-a-former-location-were-never-freed.md). |
| X7 | Yes. 8.3 does not except a request that overflows the stack or fills the heap. | No such request is known. D17 is in the README. |
| X8 | Yes. "Delays no other" is followed by rounds that can stop a pool. | E47 is fixed, and N146 is in the README. **Not there:** endless rounds, and [N238](../bugs/workers/a-row-of-many-long-values-ended-every-pool.md), whose entry says open. |
| X9 | Yes. "Every row, or an error" does not except damage from before an attachment. | Fixed for new attachments, unless they have `--no-checksums`. **Not in the README:** earlier releases' attachments. |
| X10 | No. | Fixed, with `OmissionsIT`. |
| X11 | No. | Fixed, with tests for a replay and a salvage. |
| X12 | No. Nulls rank lowest, and a delete needs only its key and order. | Other cases are open, as `keyed/41`, `43`, `44` and `80`. |

## Claims that no design can remove something

One that is not proved is an open bug.

| Claim | Verdict |
|---|---|
| [An ingest is killed as it exits](../bugs/workers/an-ingest-that-is-killed-as-it-exits.md) | Proved. An exit and a kill after the last message leave the same state. |
| [A snapshot meets a completed row whose record is trimmed](../bugs/workers/a-snapshot-mended-no-row-that-was-completed-before-the-upgrade.md) | Proved, by two histories. |
| [A log goes back exactly](../bugs/recovery/holds-that-were-put-back-forgot-a-table.md) | Proved. |
| [A plain key of level 11 reads as a format](../bugs/catalog/an-old-plain-key-read-as-a-format.md) | Proved. |
| [A grave keeps a purged row's order](../bugs/workers/a-purge-did-not-name-the-order-of-graves.md) | Proved, from 13.7 and 13.8. |
| [An export needs `--lost-id`](../bugs/recovery/a-later-table-of-an-earlier-release-is-in-no-export.md) | Proved. A log's hold may have the name, but nothing ties it to an id. |
| [A replayed delete and row of one order, or a tombstone](../decisions/which-change-of-a-key-wins.md) | Proved. The same records have two meanings. |
| [Handshakes cannot be shared out between principals](../bugs/security/a-principals-large-writes-slowed-the-others.md) | Proved as worded. It does not excuse `suspects/32`. |
| [A copy of a log from before 59b5f621](../bugs/recovery/holds-that-were-put-back-forgot-a-table.md) | **Not proved,** and it can lose records. Even if no copy can be recognized, every such log could lose its permit once. |
| [A stall refuses a meant repeat](../bugs/workers/a-stall-refused-a-meant-repeat.md) | **Not proved.** It assumes the catalog clock, which drops time by choice. A surviving node's monotonic clock does not. |
| [A renamed file without a time of creation](../decisions/knowing-an-input-again.md#which-file-it-is) | **Not proved.** Some such file systems have an inode's generation or a file handle, which the entry does not weigh. |
| [An earlier release's gap in a topic or an edited table's log](../bugs/workers/a-log-that-was-resumed-after-a-gap-was-kept.md) | **Not proved.** It shows that one sum is ambiguous, not that the kept records and dead files cannot resolve it. |
| [Only 32 tables' directories are searched](../bugs/recovery/a-later-table-with-relative-locations-is-in-no-export.md) | **Not proved,** except where no table of the backup lies beside the lost one. |
| [A failed ingest's corrected or purged row](../bugs/workers/an-overlap-between-two-traces-doubles-rows.md) | **Not proved.** The reason given is cost. |
| [An earlier attachment has no checksums](../bugs/stores/a-flipped-bit-in-an-attached-page-goes-unnoticed.md) | **Not proved.** The reason given is cost. |
| [A bound on the records that pass a damaged one](../bugs/workers/a-mended-record-replaced-a-newer-one.md) | Withdrawn. Beyond it, the mended record is now set aside. |
