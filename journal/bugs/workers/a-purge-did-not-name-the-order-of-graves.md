# A purge offered no way to erase the order of remembered deletes

Date: 2027-01-09. Area: workers. Status: fixed. Ids: leads/11, leads/85.

Found by an independent test of earlier leads.

**How it showed.** A deleted row's value in the order column stayed in a file of graves.

**Cause.** A grave needs its order to refuse a replay.

**Fix.** The report names the value, and the command that erases it: `table upsert --forget-deletes`, and another purge.

A purge cannot do that by itself. By promise 13.8 a record at or below the delete's order adds no row, and by 13.7 one just above it does. So whatever the table stores tells the value to anyone who tries orders on a copy. A hash or a rounded order breaks one of the two.

**Test.** `KeyedTableIT.aPurgeErasesTheOrdersOfForgottenDeletes`.

**Cost.** After that command, a replay can bring the rows back.
