# A Kafka location at another service's port ended pools and fronts

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E10.

Bug E10. Found by an independent test of security.

**How it showed.** One table's log named a port that answered `HTTP/1.1 400`. The pool exited with `OutOfMemoryError`, and so did its successor. One
`loadTable` ended the front.

**Cause.** Kafka's clients allocate the length that the first four bytes of a reply give. `HTTP` is 1.2 GB.

**Fix.** Before `Clients` makes a client, `BrokerProbe` asks each host for its versions, without SASL, and takes at most 1 MiB in reply. The client gets
only the hosts that answered. Once all have, none is asked again. [A later fix](a-garbled-reply-from-a-broker-could-end-a-pool.md) limits the replies that follow.

**Test.** `BrokerProbeTest.noClientOfKafkasIsMadeForAWebServer`.

**Cost.** One more connection to each host when a log is opened. While one of the hosts is down, each new client waits 250 ms more. Not measured.
