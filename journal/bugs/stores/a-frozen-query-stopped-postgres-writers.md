# A frozen query stopped the writers of a PostgreSQL lane

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E13.

Bug E13. Found by an independent test of the stores.

**How it showed.** A query under a read-only role was suspended, and a column was added. Every write to the lane then failed after a minute.

**Cause.** Adding a column waits for the readers' locks. A writer ends frozen sessions, but PostgreSQL lets it end only those of its own role.

**Fix.** A reading transaction has the server end it after 5 s of idleness, or after 10 s in which the client takes no data. The reader then runs it again, however long it was frozen. A writer tries to end only the sessions that it may.

**Test.** `HostilePostgresLongIT.aFrozenReaderOfAnotherRoleKeepsNoColumnFromBeingAddedAndThenReadsAgain`.

**Cost.** A reader that pauses for 5 s reads its page again. The limit of 10 s is `tcp_user_timeout`, which needs a server on Linux and no pooler in between; no test reaches it.
