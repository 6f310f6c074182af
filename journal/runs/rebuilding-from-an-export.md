# Rebuilding a table from its export

Date: 2027-01-09. Area: testing. Status: past.

Somebody who had not written the simulation's rebuilding checked that it can fail, and what it excuses.

## On 30b91500

The same steps were applied to that commit. 15 of the build's 24 seeds failed.

| Seeds | Failure |
|---|---|
| 8 | the salvage that the guide asks for is refused |
| 4 | the export succeeds with other rows while a store is unmounted |
| 2 | a confirmed row of a keyed table is gone, and is not in `other` |
| 1 | the check passes over a later relocation |

## The three exemptions

They were taken out, and 60 plain and 30 keyed seeds were played.

| Exemption | Seeds that needed it | Judgement |
|---|---|---|
| A row that was never saved may come back. | 5 | It stays. In the three that were traced, it was written to a row store. A writer that dies just before its commit leaves the same bytes as one that dies just after, whose rows readers may have seen. The promise says that `missing` may hold such rows. |
| A row that a correction deleted may come back, unless the backup is the newest. | 0 | It stays. A collector erases that deletion, and the log may still have the record. The promise says so too. |
| A record that a keyed table set aside for its order need not be set aside again. | 4 | It stays. That depends on how the lanes and the forgotten statements interleave. The rows are compared all the same, and they matched or were named. |

None of them can excuse a confirmed row that is absent or has other values.

## What the further seeds found

Seed 1000027 failed for a reason that no exemption covers: [the export believed a deletion that was never saved](../bugs/recovery/the-export-believed-a-deletion-that-was-never-saved.md).

## On real stores

The simulation has only local stores. `RebuiltFromExportLongIT` plays one such history on Kafka, PostgreSQL and S3, with a plain and a keyed table, loads, statements, bad records and an old backup. It hides no place and relocates nothing.
With MinIO it passes, and fails on 30b91500, where a bad record is gone. Both cases of `PurgeLeavesNothingLongIT` fail there too, since the value is left.
