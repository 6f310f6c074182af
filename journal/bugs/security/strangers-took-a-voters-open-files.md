# Strangers took a voter's open files, and wedged the SQL server

Date: 2027-01-06. Area: security. Status: fixed. Ids: C6.

Bug C6. Found by an independent test of the nodes, and by a test of the services.

**How it showed.** Idle connections to the peer port, with no certificate, made voters exit, since they could no longer open a snapshot.
After 12,000 unfinished TLS handshakes the SQL server was out of direct memory, and served nobody even once they were closed.

**Cause.** Neither port limited the connections that had not shown who they are.

**Fix.** `Strangers` allows 256 of them at each port. One more closes the oldest from the address that has most, so a flood from one host cannot keep others out.
A connection frees its place once its `Hello` has passed, or once it makes a call whose credential the catalog accepts. The HTTP port leaves those 256 files free.

**Test.** `StrangersTest`, `PeersTest.silentStrangersPushOutOneAnotherAndNoPeer` and `SqlServerIT.strangersPushOutOneAnotherAndNoCaller`.

**Cost.** A node takes up to 256 fewer clients for the same limit on open files. If over 256 real callers connect to one SQL server within the time of a handshake and a first call, some must connect again.
The SQL server now always uses Java's own selectors. Not measured.
