# A missing subject made a renamed field null

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** A registry gave a schema by its id, but said that the topic's subject does not exist. A renamed field then read as null.

**Cause.** No versions were taken for no renames. But every writer's schema is a version of some subject, so the reader had asked for the wrong one, or the registry lagged.

**Fix.** `SubjectHistory` counts a subject without versions as a refusal. The error names the settings for the producers' strategy.

**Test.** `CompatibleChangesTest.aLaterAvroNameWaitsWhileTheVersionsAreWithheld`, with the code 40401.

**Cost.** Producers with another strategy for subjects need that setting, or `schema.registry.renamed.fields=none`. The stand-ins that have no subjects now set the latter.
