# A restarted leader behind a relay never served

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D8.

Bug D8. Found by an independent review of the nodes.

**How it showed.** Two voters reached each other only through a third, which had withdrawn for its slow disk. After the two restarted, one led, and all answered 503 for good.

**Cause.** A restarted leader serves once a majority has matched its running hash. That question was not relayed, and the withdrawn voter applied nothing.

**Fix.** `AUDIT` is relayed. Its answer is the callee's own and does not depend on who asks. `REPORT` stays direct, since the callee would record the generation under the relay's name.

**Test.** `SlowLinksTest.hashesAreComparedThroughARelay`.

**Cost.** A relay passes on ten more small calls a second for each cut link. The peer protocol is now `fedcat-peer-3`, so nodes of this release and of the one before do not talk.
