# An earlier client read a garbled cut

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B13.

Bug B13. Found by an independent review of the known issues.

**How it showed.** A client of an earlier commit was let in, and showed a table with no sources and a wrong id, without an error.

**Cause.** The bytes of a cut had changed, but the call stream had kept its name.

**Fix.** The stream is `fedcat-stream-2`, and the peers' protocol and the formats on disk were raised with it. A node refuses an upgrade to another release's stream, and a request that has
`Fedcat-Nodes` without `Fedcat-Catalog`, which only earlier clients send. Both get `unknown_route`, because those clients show the message of a refused upgrade only from the status 401 on.

**Test.** `FoundingIT.aClientOfAnEarlierReleaseIsToldSo`.

**Cost.** Clients must be upgraded with the nodes. A script that asks for `Fedcat-Nodes` must also send `Fedcat-Catalog`, for which `?` will do.
