# A replica's certificate was as good as the operator's key

Date: 2027-01-06. Area: security. Status: fixed. Ids: C12.

Bug C12. Found by an independent test of security.

**How it showed.** With the certificate of a read replica that never ran, one frame in the operator's name made a tenant an admin of everything.

**Cause.** A voter believed any node about who its caller was, and obeyed any node's Raft messages.

**Fix.** A read replica passes on its caller's credential with writes, changes of the voters and queries, and the voter checks it and its grants (`ForwardedCallers`). Raft's messages are taken only from voters (`VotersOnly`). A node that lags asks the voters and peers that it knows about a sender that it does not know. Marking certificates instead would have left all that were issued, and those of removed voters, as good as before. A replica is still fed every table's definition and bounds, since it must answer any caller.

**Test.** `CertificatesIT.aNodeThatIsNoVoterHasOnlyTheRightsOfItsCallers`, and `VotersOnlyTest` for a node that lags.

**Cost.** The peer protocol changed. A voter checks a JWT's signature for each write and query that a replica passes on; speed was not measured. A secured voter that was down while all the voters it knew were replaced needs a present one in its `peers`.
