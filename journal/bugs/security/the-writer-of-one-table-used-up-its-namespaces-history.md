# The writer of one table used up the history and the grants of its namespace

Date: 2027-01-06. Area: security. Status: fixed. Ids: C23.

Bug C23, which the fixes of C9, C19 and N26 had left. Found by their authors, by reading.

**How it showed.** A principal with a grant on one table flooded commits or grants. From then on, the writer of another single table in that namespace was refused as `over_budget`. In the SQL server, a tenant's unread large rows delayed another tenant's by ten seconds for each of the first one's slots.

**Cause.** History and grants were counted only by namespace, so all of a namespace's use counted as the sender's. The SQL server gave out its memory in order of arrival.

**Fix.** Grants are counted by their table, and the excess of history by its principal. `Room` serves the principals in turn.

One part has no fix. If four namespaces together write more than the disks can keep for a long pin, either that pin or later commits must be refused, since a granted pin is never ended. The catalog refuses the pin, and says what lifetime fits. One namespace, and so one tenant, cannot cause that.

**Test.** `BudgetTest.theWriterOfOneTableLeavesHistoryAndGrantsForTheWriterOfAnother` and `RoomTest.aPrincipalDoesNotWaitBehindAllOfAnothersCalls`.

**Cost.** Each commit updates one more count, which snapshots hold. Disks, snapshots and backups went to format 10, so format 9 is upgraded by a backup and a restore. Speed was not measured.
