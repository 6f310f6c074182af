# Pools of one namespace took nothing over from each other

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E45.

Bug E45. It was left by [an earlier fix](pools-with-their-own-keys-took-nothing-over.md).

**How it showed.** The catalog refused a takeover by a pool that had a key of its own and `write` on a namespace.

**Cause.** Such a pool's grants were those of a tenant's writer, who must not push a pool aside and report the table healthy. Only `admin` helped.

**Fix.** The privilege `pool` is `write` and the right to take the pool claim. The refusal names it. Letting any writer with the holder's grants take
over would have needed no new grant, but would have let a tenant hide a table's trouble again.

**Test.** `AccessTest.poolsOfOneNamespaceTakeATableOverButItsWriterDoesNot`.

**Cost.** Such pools need `fedcat grant add PRINCIPAL pool SCOPE`. An earlier client cannot read a list of grants that has one.
