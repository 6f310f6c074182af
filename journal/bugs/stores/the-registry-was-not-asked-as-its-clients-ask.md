# The registry was not asked as its clients ask

Date: 2027-01-10. Area: stores. Status: fixed.

Found by a review against other projects' bug reports.

**How it showed.** A server that learned of a schema 2 s late made 99 of 101 rows bad records. With contexts, two columns changed places. TLS settings were ignored.

**Cause.** One 40403 was believed, no subject was sent, nothing was retried, and deleted references were not asked for.

**Fix.** `RegistryClient` and `RegistrySchemas` follow Confluent's `RestService`, `RetryExecutor` and `AbstractSchemaProvider`. A schema is unknown only a minute after its record was met. A reader that must wait notes the later records' ids, so that their minutes run side by side.

**Test.** `RegistryContractTest` and `NewFieldsLongIT.garbageThatNamesManySchemasIsAwaitedOnce`.

**Cost.** Garbage that seems to name a schema holds up its partition for a minute.
