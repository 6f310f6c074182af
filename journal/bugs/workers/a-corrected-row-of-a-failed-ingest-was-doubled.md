# A corrected row of a failed ingest was doubled

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/33.

Left by [the comparison with all of a failed ingest's rows](an-overlap-between-two-traces-doubles-rows.md).

**How it showed.** An ingest without `--id` failed, and one of its rows was corrected in place. Another input with that row, and none of the others, wrote it again.

**Cause.** Inputs were compared with the rows as the table has them now.

| Option | Outcome |
|---|---|
| Read the row store's earlier versions | They are collected after the retention, and do not move to files. Not built. |
| Note the version at which the ingest began, or a sum of its rows' hashes | Earlier releases pass over a note with an unknown key, and would double rows during an upgrade. Not built. |
| Compare keys, which no correction can change | Chosen, if the catalog has a correction since the ingest's schema, and the ingest's keys all differ. A key that repeats names no row, and would refuse ordinary inputs. |

**Test.** `RepeatedInputsIT.aRowOfAFailedIngestIsKnownByItsKeyOnceACorrectionMayHaveChangedIt`, and `aKeyThatAFailedIngestRepeatsRefusesNoOtherRow`.

**Cost.** In such a table, an input with one of those keys and other values is refused too, until it gets an `--id` or the failed ingest is finished or forgotten.

An inner float was thought to hide rows when it is widened. No nested type widens but by a new field: see `NestedType.widensTo`.

**What is left** is [open](a-failed-ingests-row-is-unknown-once-its-values-are-gone.md).
