# A partition of fixed bytes from Iceberg's Java library was refused

Date: 2027-01-09. Area: stores. Status: fixed. Ids: K46.

Found while fixing outside/15.

**How it showed.** A table that this library had partitioned by `fixed[2]` could not be attached.

**Cause.** The library writes a length before such a value, against its own Avro schema. Our measuring of the manifest went by the schema.

**Fix.** A manifest that decodes exactly with those lengths, and not without them, is passed to the same library as it is.

**Test.** `AttachedFieldsTest.soMayOneThatIcebergsJavaLibraryWrote`.

**Cost.** A manifest with any fixed type is walked up to three times.
