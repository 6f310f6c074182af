# A login or a compressed batch could fill the heap

Date: 2027-01-07. Area: stores. Status: fixed. Ids: E47.

Bug E47, what was left after [replies were limited](a-garbled-reply-from-a-broker-could-end-a-pool.md). Found by reading that fix, and then shown by tests.

**How it showed.** A client took 300 MiB of garbage as the reply to its SASL login. A batch of a few kilobytes, which any producer can write, was expanded to 70 MiB, and could have been to any size.

**Cause.** Kafka's login reads its replies past the connection's limit. Its consumer allocates whatever size a compressed record gives, for 500 records at once.

**Fix.** `LoginLimit` gives each login the connection's limit. `ExpansionLimit` measures the compressed batches of each reply without keeping their records, and ends the reply before the one that passes
an eighth of the heap, or 64 MiB. A batch that is too large by itself stops its lane, with an error that names its position and the setting that allows more.

**Test.** `ReplyLimitTest`, for each kind of client, and `KafkaLongIT.aBatchThatExpandsBeyondTheLimitFailsAtItsPosition` and `batchesThatOnlyTogetherExpandBeyondTheLimitAreAllRead`.

**Cost.** Compressed batches are decompressed twice; not measured. Both limits are set by reflection, like the first.

**Three gaps were closed later.** The first connection of an admin client's or a producer's own thread could come before the limits. `ClientStart` now holds that thread until they are set.
A batch in a format from before Kafka 0.11 was expanded whole in order to be measured. And a record's headers, of two bytes each, became over a hundred bytes each, also without compression.
`BatchSize` now walks the records of every format without building them, and counts the headers beyond a record's first 64. The tests are `ClientStartTest` and `ExpansionLimitTest`.
Uncompressed batches are now checksummed and walked once more too; not measured.

**A reply that decodes into far more** was the last gap, closed on 2027-01-09. 40 MB of unknown fields ended a pool with a heap of 256 MiB, and a Snappy chunk of any size was expanded whole. (We suspected false lengths too, but the library refuses those.)
A lower limit would refuse ordinary fetches, which are as long. We had thought that a fix needs a second parser for each reply, or a process for each cluster of brokers.
But Kafka's generated decoders read through an interface, so `ReplySize` runs them over a meter. `DecodingLimit` does that before the client sees a reply, and hangs up if it takes over
an eighth of the heap, or 256 MiB. A login's own replies may have 128 KiB. `SnappyChunks` reads the lengths that a batch's chunks announce.
The tests are `ReplyLimitTest.aClientHangsUpOnAShortReplyOfVeryManyObjects` and `ExpansionLimitTest.aLargeSnappyChunkIsNotExpanded`.
A long reply is decoded twice, without its records, and a Snappy batch is copied once; not measured. The limits hold for each reply, so many connections can still add up.
