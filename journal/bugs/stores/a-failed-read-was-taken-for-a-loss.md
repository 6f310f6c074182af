# A failed read was taken for a loss

Date: 2027-01-10. Area: stores. Status: fixed.

**Found** by failing single requests to S3, and by letting its keys expire.

**How it shows.** A keyed publisher replaced a row with its own replay, so `fedcat changes` listed it again, and a dropped value came back. Commands advised to discard an attached table. A cut connection failed a query.

**Cause.** Any failed read became a `MissingDataException`.

**Fix.** [Only proof makes one](../../decisions/out-of-reach-is-not-lost.md).

**Test.** `FailingBucketLongIT`, `ReachedFileTest`.
