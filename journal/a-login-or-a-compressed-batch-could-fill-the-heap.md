# A login or a compressed batch could fill the heap

Bug E47, what was left after [replies were limited](a-garbled-reply-from-a-broker-could-end-a-pool.md). Found by reading that fix, and then shown by tests.

**How it showed.** A client took 300 MiB of garbage as the reply to its SASL login. A batch of a few kilobytes, which any producer can write, was expanded to 70 MiB, and could have been to any size.

**Cause.** Kafka's login reads its replies past the connection's limit. Its consumer allocates whatever size a compressed record gives, for 500 records at once.

**Fix.** `LoginLimit` gives each login the connection's limit. `ExpansionLimit` measures the compressed batches of each reply without keeping their records, and ends the reply before the one that passes
an eighth of the heap, or 64 MiB. A batch that is too large by itself stops its lane, with an error that names its position and the setting that allows more.

**Test.** `ReplyLimitTest`, for each kind of client, and `KafkaLongIT.aBatchThatExpandsBeyondTheLimitFailsAtItsPosition` and `batchesThatOnlyTogetherExpandBeyondTheLimitAreAllRead`.

**Cost.** Compressed batches are decompressed twice; not measured. Both limits are set by reflection, like the first. So the first connection that an admin client's or a producer's own thread makes can come a moment too early for them.
Batches in the formats from before Kafka 0.11 are expanded whole in order to be measured.
