# A table from before the upgrade could not be keyed again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: core/31.

Found by an independent test of the core.

**How it showed.** After `--off`, keying a table with graves of 30b91500 by the same order was refused unless it forgot its deletes.

**Cause.** Those files name no order, and the table no longer had it.

**Fix.** They are rewritten with their order before the table loses it.

**Test.** `UpgradedKeyedTableIT.theDeletesOutlastATimeWithoutTheirOrder`.

**Cost.** One more edit. A table that an earlier release made plain still needs `--forget-deletes`, since nothing has its order.

**At format level 13** that edit was left out, so this release's own `--off` needed it too. Now a file's name has its order at that level as well. 30b91500 reads such a name as any other, which we ran.
The test is `UpgradedKeyedTableIT.aTableThatIsMadePlainAtLevel13KeepsItsDeletesForTheSameOrder`.

## If 30b91500 made it plain

That release forgot all deletes, unasked, when it keyed such a table again. Its files hold numbers without columns, and two tables that were ordered by different columns leave the same ones.
Applying them to another order would drop new records. So the refusal is right, and `--forget-deletes` does what that release did.
