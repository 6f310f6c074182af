# Python's readers join the differential test, and the planted bugs are run again

Date: 2027-01-08. Area: testing. Status: done.

## The differential test

PyIceberg and Polars take no SQL, so each condition also has a tree, which `scan_lines.py` turns into their expressions. The test gained Protobuf and JSON Schema through a registry,
columns in a record's key and headers, and an attached table that a pool follows. It has no `record_timestamp()` and no name mapping; other tests have those.
An attached table's deletes now reach this test only by following, and no longer by a plain attach. Polars gets no filter with the constant NaN, on which it fails for any Iceberg table.

### PyIceberg's own faults

- **A null list of structs** becomes an empty one after the file has been decoded, so no layout avoids it.
- **A null passes `!=` and `NOT`** if its file lacks the column. The test found this on attached files. `test_attached.py` shows it on a plain table with an added column.
  The front could avoid it only by copying every file of a table whenever a column is added, which we did not build. PyIceberg gets no such filters in the test.

### Polars and widened decimals

Polars refuses a file whose decimal is narrower than its column. An attached one now gets a converted copy, for callers that may be Polars. PyIceberg cannot be told from those, and waits for the copies too.
A table's own files get none: copies are made again after each change of schema, while `folder --rewrite` mends them once.

## Two small bugs

- **Nested timestamps** were refused in some zones and on twenty days of 1582. `DriverCell` now reads the driver's vectors by reflection, which [we had only reasoned about](../decisions/values-that-do-not-change.md).
  Unions and variants, which no table holds, keep the refusal. N253 came from searching a type's name for `VARIANT` without regard to members' names.
- **A file that may not be read** was reported as missing, since Iceberg's local file and our `exists` both said so. It is now a `NoPermissionException`.

## The simulation was wrong three times

Three different planted bugs were all "found" by seed 52, with the same hash. That seed failed with no bug planted. `harness/planted-bugs/run --simulate` takes any failed seed for a find, so replay that seed without the patch.

| Seeds | Said | Cause |
|---|---|---|
| 52 | a row is doubled | Its reader of whole files did not mask the rows that a patch replaces. The front does |
| -20081, -20074 | the export reports something else | It knew lost `.dead` files, and not lost `.graves` |
| -89 | a row is doubled | With only graves lost, the salvage asks for `table upsert --off`. The table stays readable, and takes the remaining records as plain rows |

For seed -89, 596bc6de stopped comparing that salvage's commits with the model. That was less strict, so it was taken back. The seed fails until the model can hold a table that is no longer keyed.

It was also right: seed 84 showed that a busy front lists records twice if they were published and handed into the row store between two of its snapshots.

On a busy machine, with each patch compiled over one build, it found 11 of its 15 planted bugs. The false finds used up the time for `cache-collected-under-pin`, `edit-over-a-correction`, `graves-not-read`
and `salvage-takes-other-restores-rows`. Each went unnoticed for at least 80 of its 200 seeds, and `graves-not-read`, which torture has found, for all.

## Torture and the correction of a dead row

The bug shows only if a correction names a deleted row that is still in the row store, and no row elsewhere. Each `DELETE` is now followed by a correction of its keys.
That alone missed it on a starved machine, where the edited table saw one `DELETE` in a run. So a clerk also deletes a row of the row store after every third errand.
With 19 deletes it still missed: `TableCorrector` checks a second time, which hides the bug. So that correction goes to `Corrector` itself.
One run after that, with six deletes at a load of 160, **still missed it**. We do not know why.
