# A log's name was used again

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: recovery/23, recovery/24.

Found by an independent test of recovery.

**How it showed.** After `--allow-overlap` under a new name, another log could take the old name, and deleting one row deleted two. A log that returned also inherited the deaths of another that had had its name.

**Cause.** `takenBelow` stood both for the positions that the table has from a log, and for the origins that a name has given out. Names were guarded only once a table had been edited.

**Fix.** From level 14 on, a name that has published returns only for its own log, and only until that log has had another name. A relocation that gives a log an identity is checked likewise.
Where two logs have shared a name already, `ReturningLog` copies only the deaths of the one that returns (`SharedNameIT`).
See [the decision](../../decisions/authors-and-names.md).

**Test.** `LogSourceTest.aNameThatHasPublishedIsNotGivenToAnotherLog` and `aNameStaysUsedWhenItsLogBeginsAnewUnderAnother`.

**Cost.** It needs level 14. Another log needs a new name, also if the first left no row. Origins that collided earlier stay so, and `fedcat verify` reports them as duplicates.
