# A replay while a table was plain revived rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: catalog/02, keyed/43.

Found by an independent test of the catalog's latest fixes.

**How it showed.** A deleted row's record was repeated between `table upsert --off` and on. The row was back for good.

**Cause.** Keying a table never read its graves.

**Fix.** It drops each record's row that `Precedence` finds outdated by its key's grave.

**Test.** `KeyHistoriesIT.aReplayWhileTheTableIsPlainRevivesNoRow`.

**Cost.** The graves lie in the command's heap.

**A row that may be new or a replay** stayed at first, as one with its delete's order: keyed/43. Now keying sets it aside, as a publisher would have. Its record may be trimmed, so the bad record holds the row as JSON.
Only a row that is known to have arrived after `--off` counts, since an earlier one may rightly have its grave's order. `Retrial` finds those whose delete arrived while the table was plain too.

The tests are `KeyingAgainIT.aRowThatMayBeAReplayIsSetAside` and `KeyHistoriesIT.aTableThatWasPlainForSomeRecordsEndsAsIfItHadStayedKeyed`, which no longer leaves those histories out.
A table that noted nothing cannot tell when a row arrived, which is part of [keyed/80](a-delete-became-a-row-when-a-table-was-keyed-again.md).
