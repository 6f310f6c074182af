# A running mover decoded Avro with a former scale

Date: 2027-01-06. Area: workers. Status: fixed. Ids: N100.

Bug N100. Found by an independent test of the clients and stores.

**How it showed.** A producer went from `decimal(10,2)` to `decimal(12,4)`, and its new schema was put into the directory first. A new process refused the two schemas, but a running mover wrote 12.3456 into the files as 1234.5600.

**Cause.** A fingerprint leaves out logical types, and a process read the directory again only for an unknown fingerprint.

**Fix.** Each reader of a range reads the directory, at its first such record.

**Test.** `AvroRecordsTest.aRunningProcessSeesASecondSchemaWithAKnownFingerprint`.

**Cost.** The directory's files are read for each range. Speed was not measured.
