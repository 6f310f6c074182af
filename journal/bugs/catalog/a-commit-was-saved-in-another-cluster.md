# A commit was saved in another cluster

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: A4.

Bug A4. Found by an independent test of the catalog and its clients.

**How it showed.** A voter died, and another cluster, or a copy restored from a backup, took its port. Running clients sent commits there, and were told
`saved`. After a cluster was founded again at the same address, old clients showed the old catalog's tables, and a mover's old token was taken for a new claim's.

**Cause.** A client trusted whoever answered at an address. Nothing in a request or a reply named the catalog.

**Fix.** Requests and replies carry a tag in `Fedcat-Catalog`: the catalog id, and the version of the last restore, since a restored copy has the same id.
A node takes its tag from the first catalog that a majority confirms, and keeps it for life. `CatalogCheck` compares it before authentication, and the leader compares
that of each forwarded write. Every tick carries a candidate id, so a catalog has its id before anybody reads it.

A client takes a node with another tag for dead. A new one asks all its addresses, because the first answer may be a stranger's. It follows a later restore only when a call
has timed out and none of its given addresses named its own tag. Promise 1.5 has the rules and their limits.

A client keeps the tables that it holds until one of its cuts has failed as `restored`. Otherwise a renewal in the background could follow the restore, and the reader would never hear of it.

The first version closed the poll's connections at once. A new connection could then get a closed one's descriptor, and its pending event, and Netty logged a stack trace, which `DemoIT` caught.
Of 1,500 new clients, 59 did so. None did once the closing was put off until the loop had handled its events.

**Test.** `FoundingIT.aClusterThatIsFoundedAgainFromTheSameConfigurationHasAnotherCatalogId`, `OwnCatalogTest`, `BackupLongIT`, and `python/tests/test_catalog.py`.

**Cost.** One header in each HTTP request and reply, and about 20 bytes in a forwarded write. A new client with several URLs opens a connection to each, and waits up to 2 s if they
do not make a majority. A node answers 503 to the first request with the header, unless it has served a read before. Each client loses one timeout at a restore. Speed was not measured.
