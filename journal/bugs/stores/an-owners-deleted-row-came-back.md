# An attached table's deleted row came back

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/01.

Found by an independent test of outside formats.

**How it showed.** The owner deleted a row, dropped its partition's column and wrote again. The attached table showed the row.

**Cause.** A manifest that Iceberg writes after the drop has null for that partition's value, and `DeleteIndex` looked only among the deletes with equal values.

**Fix.** Such a value is unknown, and may be any. Position deletes name their files, so they are then applied rightly. A snapshot is refused if an equality delete may or may not apply. To ignore partitions for all position deletes would have made each file read every delete file.

**Test.** `AttachedTableTest.aDeleteOutlivesTheColumnOfItsPartition`.

**Cost.** That refusal, until the owner compacts.
