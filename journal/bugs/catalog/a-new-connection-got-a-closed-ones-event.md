# A client's new connection got a closed one's event

Date: 2027-01-08. Area: catalog. Status: fixed.

During faults, the Java client logged stack traces of `NotYetConnectedException`, and each such connection to a healthy node failed. No answer was wrong.

Netty finds the owner of an event by its descriptor. A reply may close one connection and open another, which then gets the same descriptor while the closed one's event still waits
in the same batch. `CatalogPoll` had worked round one case of it. Now `NodeConnections` dials only from a task, which runs after the batch, and that workaround is gone.
`NodeConnectionsTest` makes two replies come in one batch, and showed the same exception without the fix.

Testing it on a crowded machine showed another flaw. A cut that was sent over 100 ms after it was asked for failed with only "the catalog did not answer in time",
even if the nodes had said that they were overloaded. It now gives the same reason as any other cut, as `BackOffTest` checks.
