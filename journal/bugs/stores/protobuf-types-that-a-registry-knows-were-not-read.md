# Protobuf types that a registry knows by itself were not read

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/05, outside/06.

Found by an independent test of outside formats and services.

**How it showed.** Records with a `google.type.Money` were set aside, and a `google.type.DayOfWeek` read as null.

**Cause.** A schema has no reference to the files that registries carry, and we carried only some. A missing type was then blamed on the record. A missing enum passed for a message that was not sent.

**Fix.** `ProtobufFiles` has all of `google/protobuf` and `google/type`, and Confluent's decimal. A value of a type that is still missing makes its partition wait, if a column reads it.

**Test.** `RecordDecoderTest.aProtobufTypeThatRegistriesKnowByThemselvesIsRead` and `aValueOfATypeThatTheRegistryDoesNotDefineIsNeitherNullNorBad`. No real registry was tried.

**Cost.** One more jar, `proto-google-common-protos`, of 2.7 MB.
