# Proposed definitions

Date: 2027-01-08. Area: stores. Status: current.

A new user had to write each column, nested type and format by hand before seeing a row. `table create --from-topic` and `--from-iceberg` print that file.

## Options

- **Create the table at once.** A guess from a sample can be wrong, inner fields cannot be changed later, and only the user knows where the files belong. So it only prints.
- **Let DuckDB infer the types.** That covers neither Avro nor Protobuf, and its types and date formats are not those that our decoders take.
- **One tree of shapes** (chosen). Avro's and Protobuf's schemas and JSON's values each give one, and two merge into the narrowest that takes both. So a topic may mix formats and versions.
  A guess, such as a time, remembers the type that it was written in, and falls back to that when another record disagrees.

A JSON Schema is not read. It can allow far more than any column type, and the values say which branch producers use. The cost is that a field which no sampled record has is missing.
No key is proposed but for Debezium's, since a wrong one would make records with a null there bad.

## What the test found

The test reads every sampled record with the real decoder, under the proposed type and mapping. That showed a bug in the decoder: JSON dropped the format of a nested column, although the manual said that it applied,
and Avro and Protobuf applied it. An epoch time in a struct made the record bad. Debezium's decimals went another way while the value was short. In a long one, Base64 that had only digits, such as `0000`, was read as a number.
