# A slow statement gave up its claim

Date: 2027-01-09. Area: workers. Status: open. Ids: rows/42.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** A DELETE whose scan waits for over 30 s runs beside another user's corrections; it gives its edit claim up as if it hung, and fails with range_corrected.

**Cause.** a thread that waits for its query shows `StallWatch` no progress. This was read from the code.

**Fix.** None was tried. Count a running query as progress. A scan that computes, and does not wait, was not tried.

**Test.** `harness/known-issues/rows/42-a-slow-statement-gives-up-its-claim.py`.
