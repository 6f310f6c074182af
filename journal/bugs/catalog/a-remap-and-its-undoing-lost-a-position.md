# A remap and its undoing lost a position

Date: 2027-01-10. Area: catalog. Status: fixed. Ids: keyed/91.

Found by [a check of inherited tables and positions](../../runs/inherited-tables-and-the-changed-tests.md).

**How it showed.** A Debezium column with a `--since` was remapped to a misspelt field, and back. It then showed the former column's values.

**Cause.** A remap kept the position only for the same path, and dropped it silently for another.

**Fix.** Such a remap is refused without `--since`, and the refusal names the present position. Keeping it always would have hidden sound values of the new field. Only level 18 has positions.

**Test.** `UpsertCommandIT.norAfterARemapToAnotherFieldAndBack`.
