# A sound Avro record under a dotted key was set aside

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/65.

Found by an independent test of other people's formats.

**How it showed.** A struct column that was mapped to `parts.http.request`, where `parts` is a map, made each such record a bad one.

**Cause.** The value was sought under keys with dots, but its schema was not.

**Fix.** Both try each way to split the path.

**Test.** `RecordDecoderTest.aRecordUnderAnAvroMapsKeyWithADotFitsAStruct`.

**Cost.** None.
