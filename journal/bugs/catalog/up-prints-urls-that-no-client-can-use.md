# The command up prints URLs that no client can use

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: leads/66.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** Two nodes are added to a local cluster of one, and are not voters yet. 'cluster up' succeeds, and prints a FEDCAT_URL with all three. With it every command fails as unavailable, 'voter add' included, though the only voter serves. Removed voters, which 'up' starts again, do the same.

**The cause.** A new client waits until most of its answering URLs name one catalog, and counts outsiders, which name none. LocalCluster.catalogUrl lists every node, also for the services of 'up'.

**The fix.** The list that is printed, and given to the services, leaves outsiders out. A client still waits for them, since they may be its own voters.

**The test.** `LocalClusterIT.theUrlsForClientsLeaveOutsidersOut`.

**The cost.** None.
