# A purge offered no way to erase the order of remembered deletes

Date: 2027-01-09. Area: workers. Status: fixed. Ids: leads/11, leads/85.

Found by an independent test of earlier leads.

**How it showed.** A deleted row's value in the order column stayed in a file of graves.

**Cause.** A grave needs its order to refuse a replay.

**Fix.** The report names the value, and the command that erases it: `table upsert --forget-deletes`, and another purge.

A purge cannot do that by itself. By promise 13.8 a record at or below the delete's order adds no row, and by 13.7 one just above it does. So whatever the table stores tells the value to anyone who tries orders on a copy. A hash or a rounded order breaks one of the two.

## Why no purge can erase it by itself

Take two tables whose deleted rows differ only in their orders, 19840229 and 19840228, and purge both. Send each a record of that key with the order 19840229. In the first it is the erased row's replay, which must add nothing.
In the second it is a new row, which must be added. So the two tables' stored states differ, for any two values. Promise 13.4 excepts the places that the purge names, and it names this one.

| Weighed, and not built | Why not |
|---|---|
| Forget the graves in a purge | A replay then brings the whole erased row back. |
| Keep the key's hash alone, and set every later row aside | No purged key could be used again, and a replay would store the erased row among the bad records. |
| Encrypt the order under its row's key | A search of the files would no longer find the value. But whoever knows or guesses the key, such as a serial number, could still read it. |

**Test.** `KeyedTableIT.afterAPurgeTheDeletedRowsOrderStillDividesReplaysFromNewRecords` plays that proof. The command's is `KeyedTableIT.aPurgeErasesTheOrdersOfForgottenDeletes`.

**Cost.** After that command, a replay can bring the rows back.
