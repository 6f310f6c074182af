# A commit that was answered `overloaded` was saved

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B34.

Bug B34. Found by an independent test of clocks and pauses.

**How it showed.** A node forwarded a commit, and its link to the leader was reset while the table's queue was full. It answered `overloaded`, which is said to have no effect, and the commit was saved.

**Cause.** That of [B27](saved-commit-was-reported-as-forbidden.md): the answer was that of the node's second attempt.

**Fix.** The same as B27's. The answer is now `unavailable`.

**Test.** `ResendTest`. The script that showed the bug passes.

**Cost.** As B27's.
