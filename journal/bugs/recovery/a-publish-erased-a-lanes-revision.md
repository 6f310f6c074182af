# A publish with the revision 0 erased a lane's revision

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N61.

Bug N61a, a gap in the fix of B26. Suspected by an independent test of restores, and then shown by a test.

**How it showed.** A publish that named the log's identity, and no revision, was saved. Nothing could then show that the log had been truncated before it.

**Cause.** The rule asked only for the identity.

**Fix.** It is refused as `wrong_log`.

**Test.** `LogSourceTest.aPublishWithAnIdentityErasesNoRevisionEither`.

**Cost.** None for fedcat's own publisher.
