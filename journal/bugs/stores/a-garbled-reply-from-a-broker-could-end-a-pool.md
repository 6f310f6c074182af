# A garbled reply from a broker could end a pool

Date: 2027-01-06. Area: stores. Status: fixed.

The rest of [bug E10](a-kafka-location-at-another-port-ended-pools.md). Found by an independent test of security.

**How it showed.** The first fix only asked each host for its versions. A host that answered that rightly could still announce a reply of any size later.

**Cause.** Kafka's clients allocate the length that the first four bytes of a reply give, and have no setting to limit it.

**Fix.** `ReplyLimit` sets the limit that their connections do have, by reflection. It is an eighth of the heap up to 256 MiB, and at least `fetch.max.bytes` and 1 MiB. A connection that announces more is closed, and the call is tried again.

**Test.** `ReplyLimitTest`, for each kind of client. It fails if an upgrade of the library moves those fields.

**Cost.** A batch of records above the limit needs a higher `fetch.max.bytes`. Consumers always use the classic protocol. Logins and compressed batches needed [a further fix](a-login-or-a-compressed-batch-could-fill-the-heap.md).
