# The last release cannot key a table again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/65.

Found by an independent test of the fixes to keyed tables and trimming.

**How it showed.** Before `cluster upgrade`, this release runs `table upsert --off`. After a rollback, b23ec63d refuses to key the table by the same order unless it forgets its deletes.

**Cause.** `Rekeying.turnOff` writes a file of noted deletes at level 14 already, which b23ec63d takes for one of another order.

**Fix.** That first file is written only from format level 15 on. Publishers write no other without it.

**Test.** `UpgradedKeyedTableIT.aTableThatIsMadePlainNotesDeletesOnlyFromLevel15On`.

**Cost.** A table that is made plain below level 15 notes no deletes, also after the upgrade. As in b23ec63d, keying it again [misses those that were trimmed](a-delete-became-a-row-when-a-table-was-keyed-again.md).

Since then, level 14 notes deletes under a name that b23ec63d accepts. The test above became `aTableThatIsMadePlainAtLevel14NotesDeletesInFilesThatSeemToHaveNoOrder`.
