# A missing subject made a renamed field null

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** A registry gave a schema by its id, but said that the topic's subject does not exist. A renamed field then read as null.

**Cause.** No versions were taken for no renames. But every writer's schema is a version of some subject, so the reader had asked for the wrong one, or the registry lagged.

**Fix.** The reader takes the subject that the registry lists for the schema's id, if there is one, or a strategy's name decides. Otherwise `SubjectHistory` counts a subject without versions as a refusal. The error names the settings for the producers' strategy.

**Test.** `CompatibleChangesTest.aLaterAvroNameWaitsWhileTheVersionsAreWithheld`, with the code 40401.

**Cost.** A mirrored topic whose schema is in several subjects needs its own subject, or `schema.registry.renamed.fields=none`. The stand-ins that have no subjects now set the latter.
