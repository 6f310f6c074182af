# A slow statement gave up its claim

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/42.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it showed.** A DELETE whose scan waits for over 30 s runs beside another user's corrections; it gives its edit claim up as if it hung, and fails with range_corrected.

**Cause.** A thread that waits for its query shows `StallWatch` no progress. The watch allows a longer silence after such a turn has reached its commit, but the editor's minute of patience was over by then.
If a rival had changed the same row, the editor never reached a commit, and planned again and again under the claim that it had given up.
The first script stopped showing this once corrections of other rows no longer made a statement run again.

**Fix.** After each plan the editor asks whether it was given up, which lengthens the next turn, and takes a new claim. It gets four retries however long they take.
Counting every wait for a query as progress was rejected, since a store that hangs would then keep corrections out for ever.

**Test.** `StatementsIT.aStatementWhoseScanLooksLikeAHangGetsALongerTurn`.

**Cost.** Such a statement scans three times.
