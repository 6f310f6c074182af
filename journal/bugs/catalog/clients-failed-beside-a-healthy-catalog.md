# Clients failed beside a healthy catalog

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: E21.

Bug E21. Found by independent reviews of the catalog and of the promises, and again by the check of the promises (31, 43 and 49).

**How it showed.** A client that was given only a read replica never left it while it refused. With dead nodes first in its order, a client failed every call. A read through an old pin never finished. Cuts that were merged failed together as `too_large`. The throttle never ended on a link that stalled now and then. A denial of a connection answered a later call. Closing `ClientThreads` left calls open for ever.

**Cause.** Each was a failure that the client remembered, or failed to learn from. Lists of nodes were taken only from replies that served. Each call began at the same node. A node at work on a walk of history looked like a frozen one.

**Fix.** In Java and in Python, a refusal's nodes are added as last resorts, and a call that runs out of time leaves the next to go on from there. A refused connection costs the Java client no token of its retry budget in the first round. A read of the past goes on while its node answers other requests: in Python until the timeout, and in Java up to a minute beyond it. A merged request that is too large is split. The throttle ends 20 s after the last refusal at the latest. A denial of a stream counts only for the calls that were made before the credential was shown. `ClientThreads` closes its clients first.

**Test.** `BesideAHealthyCatalogTest`, `NodeConnectionsTest.norDoesARefusalThatIsStillOnItsWay`, `CutThrottleTest.aLinkThatIsAlwaysLateDoesNotKeepItGoing`, `LargeRepliesIT.cutsThatFitOneByOneAreServedWhenAClientMergesThem`, and `python/tests/test_healthy_catalog.py`.

**Cost.** In an overload that lasts, each client is refused and rests again every 20 s. After a failure, requests ask for the list of nodes until one gets it. Neither was measured.
