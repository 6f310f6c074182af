# A gateway hid a later Avro alias

Date: 2027-01-10. Area: stores. Status: fixed. Ids: outside/68.

**How it showed.** Behind a gateway that offers only schemas' ids, a column with an Avro field's later name was null in the earlier records.

**Cause.** For Avro, a route that is not offered was taken for a subject without other versions.

**Fix.** Avro waits at any refusal of the versions, as Protobuf does. `SubjectHistory` loses the special case.

**Test.** `CompatibleChangesTest.aLaterAvroNameWaitsWhileTheVersionsAreWithheld`.

**Cost.** Behind such a gateway, a record that lacks a column's field waits until the route is opened, or `schema.registry.renamed.fields` is `none`. Without the versions, nothing tells a renamed field from a new one.
