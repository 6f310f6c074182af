# An added map showed a dropped key

Date: 2027-01-10. Area: stores. Status: fixed. Ids: outside/67.

**How it showed.** A column that read `tags.email` of an Avro map was dropped. Under `new_fields: add`, the whole map then got a column, with that key.

**Cause.** The catalog keeps only digests of dropped paths, and a map's schema has no keys to compare with them.

**Fix.** `FieldWatch` first places each digest: at a path of the writer's schema, or at a known one. While one is left over, no map, recursive record, mixed union or Protobuf `Struct` is added. The health names it instead.

**Test.** `CompatibleChangesTest.aValueThatMayHoldADroppedKeyIsOnlyReported`.

**Cost.** An innocent new map is also only reported, once a dropped field has left the schema and is not in `known_fields`. A proposal lists its fields there. Digests of a dropped path's parents would be exact, but need a new level.
