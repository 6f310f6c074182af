# A replica's questions filled the voters' heaps

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N181.

Bug N181, which [the fix of N150](a-leader-that-went-wrong-served-until-the-next-comparison.md) brought in. Found by an independent test of that fix.

**How it showed.** With only a read replica's certificate, 800,000 small questions ended a voter of 256 MiB with an `OutOfMemoryError`. Two such voters stopped the catalog.

**Cause.** A leader asks each voter for its hash at an entry, and the voter answers once it has applied that entry. It took the question from any node, and kept it for as long as the entry had not come.

**Fix.** Such a question passes the same guard as Raft's messages, so only a voter may ask it. The question that is answered at once is still open to replicas.

**Test.** `CertificatesIT.aNodeThatIsNoVoterCannotLeaveQuestionsWaitingOnAVoter`.

**Cost.** A follower that does not yet know its leader for a voter refuses the question, as it does that leader's entries. The next tick asks again.
