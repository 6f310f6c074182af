# A query of a store with a password needs a pin

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/62.

Found by an independent test of loads, ingests and statements at 96207ec5.

**How it showed.** While the catalog has no room for a pin, or the caller holds its 1,000, a new runner fails every plain query of a table whose store has settings, though `fedcat sql` reads it.

**Cause.** `StoreSecrets.requireSourceAt` proves a location through `CutSource.at`, which takes a pin, and does not try the newest cut first.

**Fix.** It tries the newest cut first. Only a query of a source that the table has since lost needs a pin for the proof.

**Test.** `RunnerSettingsLongIT.aCallerThatHoldsAllItsPinsIsAnswered`.
