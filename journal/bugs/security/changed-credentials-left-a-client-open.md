# Each change of credentials left a store's client open

Date: 2027-01-07. Area: security. Status: fixed. Ids: N135.

Bug N135, a cost of the fix of [E32](../workers/a-pool-never-took-up-mended-credentials.md). Found by reading that fix.

**How it showed.** A process whose credentials were rotated kept the connections and threads of every earlier client. A running ingest also went on appending under the old ones.

**Cause.** A store that was replaced stayed open for good, since a query might still be reading it.

**Fix.** It is closed an hour later. An ingest opens a new writer when its store is another.

**Test.** `StoreSettingsTest.whatWasOpenedIsOpenedAnewOnceItsOwnSettingsChange`. The ingest's new writer after a change of credentials has no test of its own.

**Cost.** A read that is still going on an hour after its credentials were changed fails, and must be repeated.
