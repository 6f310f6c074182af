# A deep Avro record stopped all lanes

Date: 2027-01-09. Area: stores. Status: open. Ids: outside/59.

Found by an independent test of the clients and connectors.

**How it showed.** One Avro record of 40 KB has a chain of 20,000 records under a recursive schema, in a field that no column reads. Every round of
the publisher then fails with a StackOverflowError. Despite set_aside, no record of the table appears, also none of another partition. That breaks
P108 and P109 (a bad record stops only its lane, or is set aside), and P114.

**Cause.** AvroValues.skip and StrictReader recurse without a limit, and AvroRecords.decode catches no Error.

**Fix.** None yet.

**Test.** `harness/known-issues/outside/59-a-deep-avro-record-stops-all-lanes.py`. In the control, the chain has 20 records.
