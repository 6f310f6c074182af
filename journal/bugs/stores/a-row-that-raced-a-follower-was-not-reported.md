# A row that raced a follower was not reported

Date: 2027-01-10. Area: stores. Status: fixed.

**Found by** reading `LaterOverlaps`.

**How it showed.** A row came after a follower had compared its new files, and the pool compared it with the old snapshot. The follower then committed a file with the same key, and the table stayed healthy.

**Cause.** A split that was clean was never read again.

**Fix.** It is read once more, after the history's next change. Every later follower has its rows in its own cut. To forget all clean splits at each change would never finish a large table beside a busy owner. `AttachedTableIT` has the test.
