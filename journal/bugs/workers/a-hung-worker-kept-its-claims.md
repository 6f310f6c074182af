# A worker that hung in a store kept its claims

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E4.

Bug E4. Found by independent tests of the stores and of the rows.

**How it showed.** A mover's disk hung, or one of its connections to PostgreSQL fell silent. After two minutes it still held its lanes, a sound mover
had moved nothing, and corrections failed with `claim_held`.

**Cause.** The client renewed a turn's claim whatever the turn's thread did. The driver's socket timeout was ten minutes, and a disk has none.

**Fix.** `StallWatch` releases the claim of a turn whose thread has read no row, taken no step and hardly computed for three lifetimes of the claim, and
at least 10 s. Waiting for the catalog does not count. A turn that comes back and reaches its commit was only slow, so the next is allowed twice its
silence. A pool starts a new worker in place of one that has waited for 90 s. A transaction on PostgreSQL runs again after 20 s of silence, and each
further try may take four times as long.

**Test.** `HungWorkerIT.aMoverThatHangsLosesItsClaimButOneThatIsAlwaysThatSlowFinishes` and `HostilePostgresLongIT.aConnectionThatFallsSilentIsReplaced`.
The replacement of a worker within a pool has no test.

**Cost.** A single call to a store that takes over 30 s, or a statement that takes over 20 s, is done at least twice. A thread that spins without
getting anywhere still counts as making progress. Speed was not measured.
