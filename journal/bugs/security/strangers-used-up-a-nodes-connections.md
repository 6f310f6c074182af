# Strangers used up a node's connections

Date: 2027-01-09. Area: security. Status: fixed. Ids: K26.

Found by reading the documents, which named it as a limit, and then shown on a secured node.

**How it showed.** Connections that showed no credential filled a node's `connections`. A principal with a key was then shut out.

**Cause.** A node has three limits on connections: its heap, its open files and that setting. Only at the first did a new connection displace a stranger's.
The setting was also counted only after the handshake.

**Fix.** The listener applies all three in one place. A new connection displaces the oldest that has shown no credential, and is closed only if there is none.

**Test.** `QuotasIT.strangersWhoFillANodeMakeRoomForAPrincipal`.

**Cost.** A secured node leaves a sixteenth of its clients' files for connections that are closing. Connections in their handshake count towards the setting.

[One principal could also slow the others](a-principals-large-writes-slowed-the-others.md).
