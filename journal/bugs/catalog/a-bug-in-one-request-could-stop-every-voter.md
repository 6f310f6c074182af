# A bug in one request could stop every voter

Date: 2027-01-09. Area: catalog. Status: open. Ids: K29.

Recorded in the known issues.

**How it showed.** No real request is known to do it. `UnappliableEntryIT` plants such a bug.

**Cause.** An exception in a rule is refused as `internal`. But a broken invariant or an error of the JVM halts the node, and every voter meets the same.

**Fix.** The only invariant that a request's own result can break is the check of a table's new definition. From level 14 on, that refuses the commit.

**Test.** `BadInputTest.aCommitWhoseResultBreaksAnInvariantIsRefused`.

**Cost.** It needs level 14.

**What is left.** A request that cannot be decoded, overflows the stack or fills the heap still halts the voters. Refusing it in place would be unsafe: those errors depend on the release, the JIT and the heap, so a replay could refuse a commit that was saved.
A trial on the leader before logging would decide each request twice, and was not built.

**Whether a request can do it.** The leader decodes each request before it logs it. Types nest at most 32 deep, and `SmallStackTest` applies the deepest and longest requests, and thousands of marks and manifests, with a quarter of a node's stack.
The leader refuses a request for which the voters' heaps have no room, and the rules bound what one commit may define. So it would take a new bug.
