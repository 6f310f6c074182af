# A schema's id in a header was ignored

Date: 2027-01-08. Area: stores. Status: fixed.

## What happened

Confluent's clients can name a schema in the header `__value_schema_id`, and then write no prefix. fedcat went by the value's first byte.
Most such records failed as bad JSON. One that began with four nulls looked like a prefix, and was decoded under whichever schema had
that id. A registry's `schemaType` was ignored too, so a JSON Schema went to Avro's parser.

## The fix

`RecordDecoder` finds the name first, and the registry says which format it stands for. The order is that of Confluent's
`DualSchemaIdDeserializer`: the last such header, or else the prefix, each with an id or a GUID. Their Python client reads the first header,
but appends when it writes, so the last is the writer's.

A header that names no known schema fails the record, and never falls back on the prefix or on JSON. We considered reading a value that
looks like JSON without asking the registry, since JSON with that header worked before with no setting. But `{}` is also the Avro for
two numbers, -62 and -63. So such a topic now needs `schema.registry.url`, which the changelog says.

Apicurio's, Cloudera's and Azure's clients have headers of their own, whose names we took from memory and did not test against those
clients. A value that looks prefixed is refused if it has one. Bare Avro with no header at all cannot be told from a prefix, by us or by
any client.

## Checks

`RecordDecoderTest`, against a stand-in for the registry.

That was not enough. The fetch of many short ranges at once built its own records, without their headers, so queries still gave the wrong
answer while the decoder's tests passed. The bug's own script showed that on a real broker. `KafkaLongIT` now reads such a record in both ways.
