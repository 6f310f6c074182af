# Nodes of an Ed25519 authority refuse each other

Date: 2027-01-09. Area: catalog. Status: open. Ids: suspects/87.

Found by an independent test of secured clusters.

**How it showed.** The nodes' certificates had EC keys and all that [the guide](../../../docs/security.md#certificates) asks for, but an Ed25519 key had signed them, or their intermediate. Each node loaded them without complaint.
A new cluster never formed. One that changed to that authority served on its open connections, and stopped when the old authority was removed. The logs say only `SSLV3_ALERT_BAD_CERTIFICATE`. Release `e5eb667c` does the same.

**Cause.** Not confirmed. Probably the JDK's trust manager, given to Netty in `MutualTls.finish`, holds the chain to the signature algorithms that the OpenSSL engine reports, which lack Ed25519. `TlsMaterial.requireNode` checks without an engine.

**Fix.** None yet. A node could refuse such a chain when it loads it, and keep the last good one.

**Test.** `harness/known-issues/suspects/87-nodes-of-an-ed25519-authority-refuse-each-other.py`.
