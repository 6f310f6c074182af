# A table with a partition of fixed bytes was refused

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/15.

Found by an independent test of outside formats.

**How it showed.** A table that PyIceberg had partitioned by `fixed[2]` failed with `Length is negative`.

**Cause.** Iceberg's Java library reads such a value as bytes that begin with a length.

**Fix.** It is given a copy of the manifest that has them so. That library also writes the length, against its own Avro schema. Such a manifest is no valid Avro, and [was mended later](a-partition-of-fixed-bytes-from-java-was-refused.md).

**Test.** `AttachedFieldsTest.aTableMayBePartitionedByBytesOfAFixedLength`.

**Cost.** Such manifests are decoded twice.
