# A renewal needed a connection beyond the quota

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: catalog/31.

Found by an independent test of 1b58fec0. It was in no release.

**How it showed.** A Java client with many commits under way lost its claim if its principal was at `connections_per_principal`.

**Cause.** Its renewals went only to a second stream, which the node refused each time.

**Fix.** The call after that stream has failed takes the usual one.

**Test.** `NodeConnectionsTest.itDoesIfTheNodeRefusesASecondConnection`.
