# A change of the voters hid that it may have been saved

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N223.

Bug N223. Found by an independent test.

**How it showed.** When its reply was lost, `voter add` or `voter remove` exited with 5, "unavailable", though the change may have been saved. [The documented code](../../../docs/cli.md) for that is 4.
`voter remove` also said "nothing changes" before it had an answer.

**Cause.** A change of the voters has no request id, so the client reports it as unavailable and not as unknown. The command passed that on.

**Fix.** `voter add`, `remove` and `replace` first list the voters, and exit with 5 if that fails. After that, a change without an answer exits with 4. `voter remove` says that a name was not a voter only once the removal is confirmed.

**Test.** `VoterOutcomeTest`.

**Cost.** `voter add` lists the voters once more. A change can exit with 4 though it was never sent, if the majority is lost just after the listing.
