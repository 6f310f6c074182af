# `cluster up` founded a second catalog beside the first

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N5.

Bug N5. Found by an independent test of the operator's tools, after the first list of bugs was made.

**How it showed.** In a local cluster n1 was replaced and its directory erased, as the guide advises. The next `cluster up` founded an empty catalog in
the same directory, exited with 0, and printed the URLs of both. `table list` then showed no table.

**Cause.** `LocalCluster` looked only for n1, and listed nodes only up to the first that was missing.

**Fix.** It lists every node's directory. A new node gets the number after the highest. The tester then found that the others waited for the erased node
for ever, so it is also dropped from their `peers`. They still wait for every voter.

**Test.** `LocalClusterIT.aClusterWhoseFirstNodeWasErasedIsNotTakenForAnEmptyDirectory`.

**Cost.** None.
