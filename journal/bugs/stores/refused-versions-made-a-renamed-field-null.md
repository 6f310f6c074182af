# Refused versions made a renamed field null

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** A registry gave schemas by their ids but refused a subject's versions. A renamed Protobuf field was then stored as null.

**Cause.** A refusal between two answers was taken for the end of the versions.

**Fix.** `SubjectHistory` keeps the refusal, and each reader says what it needs. Protobuf waits at any refusal, and Avro at 401 and 403. The health only names fields, so it goes on.

**Test.** `CompatibleChangesTest.aRenamedProtobufFieldWaitsWhileTheVersionsAreRefused`.

**Cost.** A login that may read only ids needs a further right, or `schema.registry.renamed.fields=none`.
