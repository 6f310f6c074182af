# The Java client failed a cut with an old 401 or 403

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N23.

Bug N23, which was a part of E21. Found by an independent check of the promises.

**How it showed.** A cut failed as `forbidden` long after the grant had been saved, in 19 of 24 clients.

**Cause.** A busy client opens a stream to a second node ahead of need. If that was refused, the refusal was kept, and answered the first call that went there.

**Fix.** A stream ends as soon as it is refused. A refusal that is still on its way when the call is made can answer it, which stays with E21.

**Test.** `NodeConnectionsTest`, and the trial `old_refusals` of `harness/trials`.

**Cost.** None.
