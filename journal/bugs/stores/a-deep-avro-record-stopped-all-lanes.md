# A deep Avro record stopped all lanes

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/59.

Found by an independent test of the clients and connectors.

**How it showed.** One Avro record of 40 KB has a chain of 20,000 records under a recursive schema, in a field that no column reads. Every round of
the publisher then fails with a StackOverflowError. Despite set_aside, no record of the table appears, also none of another partition. That breaks
P108 and P109 (a bad record stops only its lane, or is set aside), and P114.

**Cause.** AvroValues.skip and StrictReader recurse without a limit, and AvroRecords.decode catches no Error.

**Fix.** A record that nests more than 200 deep is a bad one. A first limit of 1,000 still overflowed in Avro's own reader.

**Test.** `RecordDecoderTest.aChainOfAvroRecordsIsReadUpToItsLimit`.

**Cost.** Chains of 200 to about 1,000 records could be read before.
