# A replay while a table was plain revived rows

Date: 2027-01-09. Area: workers. Status: open. Ids: catalog/02, keyed/43.

Found by an independent test of the catalog's latest fixes.

**How it showed.** A deleted row's record was repeated between `table upsert --off` and on. The row was back for good.

**Cause.** Keying a table never read its graves.

**Fix.** It drops each record's row that `Precedence` finds outdated by its key's grave.

**Test.** `KeyHistoriesIT.aReplayWhileTheTableIsPlainRevivesNoRow`.

**Cost.** The graves lie in the command's heap.

**What is open.** A row that may be new or a replay stays, as one with its delete's order: keyed/43. A publisher would set its record aside, but that may be trimmed by now, and dropping the row could lose a new one.
