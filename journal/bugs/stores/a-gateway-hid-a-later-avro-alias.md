# A gateway hid a later Avro alias

Date: 2027-01-10. Area: stores. Status: fixed. Ids: outside/68.

**How it showed.** Behind a gateway that offers only schemas' ids, a column with an Avro field's later name was null in the earlier records.

**Cause.** For Avro, a route that is not offered was taken for a subject without other versions.

**Fix.** Avro waits at any refusal of the versions, as Protobuf does, but only where a rename could explain the missing field: the record has a field that no column reads (`RenameCandidates`).
A table with a column for each of a field's names has no such field. It waits from the first record whose own alias joins the two. Until then nothing in the topic says that they are one, as before the alias was registered.

The test also showed that, for a minute after a refusal, only the first version was read once the route opened.

**Test.** `CompatibleChangesTest.aLaterAvroNameWaitsWhileTheVersionsAreWithheld`.

**Cost.** Behind such a gateway, a table that leaves a field out waits at a record that lacks another, until the route is opened or `schema.registry.renamed.fields` is `none`.

**Rejected.** Waiting at every missing field stopped the commonest change, an added field. Never reading one field by two names needs no versions, but dropping either column would then change rows that have not moved.
