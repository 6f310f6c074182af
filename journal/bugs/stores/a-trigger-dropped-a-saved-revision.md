# An ingest was confirmed although PostgreSQL had dropped its revision

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N24.

Bug N24. Found by an independent check of the promises.

**How it showed.** With a trigger that drops inserts into a lane's `revisions`, an ingest succeeded, and every scan of the table then failed.

**Cause.** A staging read back its rows, but not its revision.

**Fix.** It reads back both, and otherwise fails before anything is saved.

**Test.** `HostilePostgresLongIT.aRuleThatSwallowsTheRevisionFailsTheStagingAndNotTheReader`, and the trial `postgres_settings`.

**Cost.** One more query for each staging. It was not measured.
