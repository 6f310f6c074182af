# Schemas and keys that a registry accepts were refused

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/11, outside/13, outside/17, again/02.

Found by an independent test of outside formats and services.

**How it showed.** A hyphen in an Avro namespace, or an ill-typed default, stopped a topic. A string key under a JSON Schema made a bad record. No definition was proposed for a union of records.

**Cause.** Each reader was stricter than reading needs: Java's Avro parser validates names and defaults, `JsonRecords` took only objects, and `AvroShapes` only one record.

**Fix.** One parser without those checks reads the registry's schemas and the directory's. A whole key may be any JSON value. A union is proposed with the fields of all its records.

**Test.** In `RecordDecoderTest`: `aRegisteredSchemaNeedsNoValidNamesOrDefaults`, `aKeyAHeaderAndTheTimestampAreColumns` and `aUnionOfRecordsIsProposedWithTheFieldsOfAll`.

**Cost.** None.
