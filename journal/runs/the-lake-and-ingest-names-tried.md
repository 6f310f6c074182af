# The lake's checks and the names of ingests, tried

Date: 2027-01-10. Area: testing. Status: past.

A second look at named ingests, rows beside attached history, the checksums of attached files, and the refusal of plain Iceberg readers.

## Fixed

Each test failed before its fix.

- [A restore forgot finished ingests](../bugs/workers/a-restore-forgot-finished-ingests.md).
- [A row that raced a follower was not reported](../bugs/stores/a-row-that-raced-a-follower-was-not-reported.md).
- [A follower read groups that had failed in every round](../bugs/stores/a-follower-reread-groups-that-failed.md).
- A compaction that failed in every round [kept a snapshot open](../bugs/stores/plain-iceberg-showed-deleted-rows.md) to plain readers.

`harness/rows` took the new exit code 7 of `verify` for a fault, and two tests of known issues took the new 8 of `purge` for a failure. Each now accepts what was 0 before, and nothing else.
The harness also no longer fails when its PostgreSQL ends between two signals. No run of the harness was made.

## What held

One pool and one node ran on a busy machine. Each case was tried once, and PyIceberg then failed with the reason.

| The newest metadata file was closed | After |
|---|---|
| of an idle table, after a `DELETE` | 6.0 s |
| of a store that 9929a886 had left with dead rows, after `cluster upgrade` | 7.5 s |
| after a fold by 9929a886, from the start of the pool | 4.5 s |

One build had seven mechanisms switched off, and the tests of each failed: the finished note, the refusal after changed rows, the closing of a snapshot, the search in the history,
the checksums that outlast an expiry, the proof of groups, and the exit code of `uncertain`.

## What cannot be fixed

- **An attachment of 9929a886 without `--follow`** is not compared with later rows. That release set the pointer's mark only with `--follow`, so it stored the same bytes with and without `--no-check`.
  To compare all would refuse rows whose owner has said that they may repeat.
- **A metadata file from before a `DELETE`** shows its rows. The commit that deletes is the catalog's, and a plain reader never asks the catalog. To refuse it sooner, each statement would have to write a snapshot before its commit, under the folder's claim.
- **The `salvage` of 9929a886** calls a closed metadata file damaged, and advises to move it away. That release cannot be changed, and the other way, a checksum that it accepts, would have it give up a sound store. The changelog has the step.
