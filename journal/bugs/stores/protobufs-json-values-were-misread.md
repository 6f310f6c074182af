# Protobuf's JSON values were misread

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/12, outside/18.

Found by an independent test of outside formats and services.

**How it showed.** A path through a `google.protobuf.Value` read as null. The number 3 in a `Struct` fitted no `long`.

**Cause.** A path went through a `Value`'s own fields, and not through the object that it stands for. Each number stayed a double.

**Fix.** Paths go through what both types stand for. A double that is exactly a whole number, up to 2^53, is that number.

**Test.** `RecordDecoderTest.aProtobufTypeThatRegistriesKnowByThemselvesIsRead`.

**Cost.** As JSON text, such a number reads `3` where it read `3.0`.
