# A log's fields say how to read them

Date: 2027-01-08. Area: catalog. Status: decided.

## The problem, and how we knew

Tried as a new user would, fedcat refused epoch milliseconds, Debezium's dates and decimals, arrays and Protobuf. It ignored keys and headers, one mapped column demanded all, and one tombstone failed `count(*)`.

## Options

| Option | Verdict |
|---|---|
| Guess an epoch number's unit from its size | Wrong near 1970, and a year in a `date` column would read as a day of 1975. The error names the format instead |
| A structured field, such as `{from: meta.ts, format: epoch_millis}` | It changes the cut's bytes, both clients and the console. And a column could not share a path with another |
| `$key` and `$timestamp` | Product analytics events have keys of exactly those names |
| **A closed list of calls in the field's name,** such as `epoch_millis(meta.ts)` | Chosen. A remap already has the right rule for a change of meaning. The key of exactly that name still comes first, so an older table with such a key reads as before |

An earlier reader would take such a name for a path, and show nulls. So the change needs level 12, and a table that has one is refused to earlier clients.

`fedcat ingest` writes under the whole name, and so needs no inverse of any format. It writes a null there too. We first left that out, and a row with `ts` but no `epoch_millis(ts)` read back with both.

What has one meaning needs no mapping: SQL's offsets, an object in a `string` column, and the types that an Avro schema names. These only turn refusals into values, so an earlier worker fails on them and changes no row.

## Protobuf

A registry keeps `.proto` source, and parsing that needs a large library. It also gives descriptors, under `?format=serialized`, which protobuf-java reads.
The test's records are from Confluent's Python serializer. No real registry was tried, and the speed of `DynamicMessage` was not measured.

That serializer registers no reference for `confluent.type.Decimal`, so its fields are read from the wire. A path into any other undefined type fails, since it would otherwise read as null.
