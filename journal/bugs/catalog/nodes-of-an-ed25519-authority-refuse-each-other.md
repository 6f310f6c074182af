# Nodes of an Ed25519 authority refuse each other

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: suspects/87.

Found by an independent test of secured clusters.

**How it showed.** The nodes' certificates had EC keys and all that [the guide](../../../docs/security.md#certificates) asks for, but an Ed25519 key had signed them, or their intermediate. Each node loaded them without complaint.
A new cluster never formed. One that changed to that authority served on its open connections, and stopped when the old authority was removed. The logs say only `SSLV3_ALERT_BAD_CERTIFICATE`. Release `e5eb667c` does the same.

**Cause.** In a handshake, the JDK's trust manager holds the chain to the signature algorithms that the engine reports. Netty's OpenSSL engine reports a fixed list: RSA and ECDSA with SHA-1 or SHA-2, and RSA-PSS.
Handshakes in memory confirmed it: Ed25519 and Ed448 fail with `Algorithm constraints check failed`, and pass with the JDK's engine. The signature on a certificate of the authority's file is not checked. `TlsMaterial.requireNode` checks without an engine, and so passed.

**Fix.** A node does not take up a chain whose path to the authority needs another signature (`ChainSignatures`). At its start it ends, and names the signer and the algorithm. When it runs, it logs the same and keeps the last files that fit. The guide states the requirement.
A node without `peers` still starts with such a chain, and renews it, because a sole voter serves clients such as Python's that way today. Java clients refuse it, and name the algorithm.

**Not chosen.** Nodes could check each other without the engine. But the Java clients use the same engine, and need it to check the host's name. The cluster would have formed, and locked out its own commands and workers.

**Cost.** These authorities remain unusable. While a node keeps its last files, it also keeps trusting the old authority, as with any files that do not fit.

**Test.** `OwnAuthorityTest` fails without the refusal. The script that showed the bug passes, and so does its control.
Two real nodes and the command worked under an EC and an RSA-PSS root with an intermediate, and under a trusted EC intermediate of an Ed25519 root. They refused to start under an Ed25519 root or intermediate.
