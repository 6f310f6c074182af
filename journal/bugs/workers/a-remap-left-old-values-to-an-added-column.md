# A remap leaves old values to a column that is added

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/67.

**Found** by an independent test of the clients and connectors.

**How it shows.** Debezium's source renames `status` to `state`, and adds another `status`. The table follows with `rename-column`, `remap-column` and `add-column`. A change that was not published yet shows the old column's value in the new one. No command warns.

**Cause.** A remap frees the field `after.status` as a drop does, and the added column gets it. Its mark hides only published records, and only `drop-column` calls `EarlierChanges.publish`.

**Fix.** `schema add-column` also finds a rename from that name in the history, with a later remap or drop. It then publishes first, [as after a drop](debeziums-old-values-showed-in-a-column-added-again.md).
Publishing at the remap was rejected: it would store nulls between two remaps that mend a mapping, and a key can be remapped only while its log shows no rows.

**Test.** `UpsertCommandIT.norDoesItAfterARenameAndARemap`.

**What is left.** The history names no fields, so one that a column of another name had is not found. That is part of keyed/42.
