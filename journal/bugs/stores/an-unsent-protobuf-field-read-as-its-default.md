# An optional Protobuf field read as its declared default

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/54.

Found by an independent test of outside formats and services.

**How it showed.** A row showed both members of a `oneof`.

**Cause.** A field with a declared default was excepted from the documented rule.

**Fix.** A field that can tell that it was not sent is null.

**Test.** `RecordDecoderTest.anOptionalProtobufFieldThatWasNotSentIsNullWhateverItsDefault`.

**Cost.** Rows that have moved keep the default.
