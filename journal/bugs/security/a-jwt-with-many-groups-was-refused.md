# A JWT with many groups was refused

Date: 2027-01-06. Area: security. Status: fixed. Ids: E23.

Bug E23. Found by an independent test of security.

**How it showed.** A JWT with 150 UUIDs as groups got 400, where 256 groups are promised.

**Cause.** A node left the limit on headers at its library's 8 KiB.

**Fix.** Nodes and the front take 48 KiB, as the SQL server does. A connection is charged for its credential and its longest header, and a waiting write for its sender's groups.

**Test.** `TenantsIT.aJwtMayHave256GroupsWithLongNames`.

**Cost.** A principal with a long JWT can hold fewer connections.
