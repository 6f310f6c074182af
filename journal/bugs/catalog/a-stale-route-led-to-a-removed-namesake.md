# A stale route led a read round to a removed voter of the same name

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N109.

Bug N109, which [the fix of N62](a-relay-fed-a-removed-namesake.md) had left. Found by its author, by reading.

**How it showed.** It was not staged on real nodes. An entry of `routes` that still led to a removed voter would have let that one answer a read round for its successor, and so confirm a stale cut.

**Cause.** Routes go by name, and a connection's greeting named its callee by name alone.

**Fix.** A connection that follows a route names the callee's own address too, and any other node refuses it.

**Test.** `PeersTest.aStaleRouteDoesNotLeadToARemovedVoterOfTheSameName`.

**Cost.** A peer that is reached by a route must be spelled as in its own configuration.
