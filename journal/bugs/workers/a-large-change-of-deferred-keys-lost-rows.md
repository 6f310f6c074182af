# A large change of deferred keys lost rows

Date: 2027-01-09. Area: workers. Status: fixed.

Found by counting the marks of [another fix](a-row-that-returned-to-its-deferred-key-was-doubled.md), and shown with a small `remember_deletes`.

**How it showed.** One transaction reversed a deferrable key. The rows whose keys had been doubled first were lost, with no bad record. A replay of a long `SET id = id + 1` could lose rows too.
By our count, the default takes a few hundred thousand rows for that.

**Cause.** A table keeps as many marks as deletes, and a doubled key takes up to ten. Once they were forgotten, the delete of the displaced row emptied its key.

**Fix.** While a lane's last transaction has rows displaced, and one of them by a change of key, no mark is forgotten. The last mark in the files says so, and thus statements heed it too.
The delete that leaves its key a row now counts among the remembered deletes, and not among the marks.

**Test.** `DeferredKeysIT.aTransactionMayLeaveMoreMarksThanTheTableRemembers`.

**Cost.** During such a transaction the publisher needs heap for all its marks, about 1 kB for each key that is doubled across rounds. A publisher or statement of an earlier release still forgets them.
