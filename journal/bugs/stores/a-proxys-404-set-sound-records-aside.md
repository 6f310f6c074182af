# A proxy's 404 set sound records aside

Date: 2027-01-09. Area: stores. Status: fixed. Ids: rows/01, outside/04.

Found by two independent tests, of the rows and of outside services.

**How it showed.** While a registry was down, its proxy answered 404. A log with `set_aside` took all 100 sound records out of its table.

**Cause.** `WriterSchemas` took any 404 for an unknown schema, and believed the first of several servers, which may lag.

**Fix.** A schema is unknown only if every server answers with the registry's own error code. Any other reply makes the partition wait, and its error says why.

**Test.** `RecordDecoderTest.aProxysNotFoundMakesNoRecordABadOne` and `aServerThatLagsMakesNoSchemaUnknown`.

**Cost.** A stray record that seems to name a schema waits while any of the registry's servers is down.
