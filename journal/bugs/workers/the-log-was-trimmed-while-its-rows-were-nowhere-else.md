# The log was trimmed while its rows were nowhere else

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A3.

Bug A3. Found by an independent test of the stores.

**How it showed.** The collector trimmed the log while the row store that had taken its rows was down, and that store came back as an
older copy. It did the same when a hand-off's data file was gone, and it trimmed new records from a log that had been put back and refilled to the same length.

**Cause.** The collector looked only at row stores, and took an outage for no evidence. A local log tested a lane's mark only if the lane had grown.

**Fix.** [The survey](../../../workers/README.md#the-survey): `Stores.requireSound` checks every source against a cut that is read after the
retention. After any failure nothing is freed, no hold moves and nothing is vacated. Data files at a source's former locations are
looked for too. `LocalLog.check` tests idle lanes, and refuses one that is trimmed past `start`. A publisher does that only in a turn's first round.

**Test.** `BrokenStoresIT`, and `FileStoreContract.aSurveyMissesADataFileThatIsGoneThoughItsManifestIsThere`.

**Cost.** One broken store stops the collection of its table. Each round reads the cut's manifests and lists the data files once more; not
measured. The survey reads no rows, so it does not notice a flipped bit.
