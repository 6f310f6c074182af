# One certificate announced hundreds of nodes

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N42.

Bug N42. Found by an independent test of security.

**How it showed.** The holder of a read replica's certificate announced 300 long names. The header `Fedcat-Nodes` passed 64 KiB, and the voter's Python clients got no answer.

**Cause.** A voter did not compare an announcement with its sender, and kept an entry for each address.

**Fix.** A node may announce only itself, and each name has one entry.

**Test.** `NodeDirectoryTest.aNodeIsListedOnceAndOnlyUnderItsOwnName`.

**Cost.** Of two read replicas that run under one name, only the one that spoke last is listed.
