# Protobuf other than proto3 gave other values

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/64.

Found by an independent test of other people's formats.

**How it showed.** Under edition 2023 an unsent number read as 0. Under proto2, a text that is not UTF-8 read with U+FFFD.

**Cause.** protobuf-java 3.25, which the Raft library needs, ignores an edition's features, and checks no text of proto2.

**Fix.** A descriptor is rewritten first: features become what that version knows, and a string is decoded strictly when a column reads it.

**Test.** `RecordDecoderTest.aFieldOfAProtobufEditionGoesByItsFeatures` and `aTextOfProto2ThatIsNotUtf8FailsOnlyItsOwnColumn`.

**Cost.** Rows that have moved keep the wrong values.
