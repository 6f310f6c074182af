# An old floor refused a local log's new records

Date: 2027-01-06. Area: workers. Status: fixed. Ids: N11.

Bug N11. Found by an independent test of the fixes to the stores.

**How it showed.** A local log lost a lane after a collector had run. The log was attached again from position 0, as the error says. Every ingest then
failed with "those below 100 were deleted".

**Cause.** Only Kafka's collector took its floors down. A local log's floor outlived the records that it spoke of.

**Fix.** A local log now takes a floor down once it is carried out, and tells a joining table where its lanes really start. Whole segments are
trimmed, so some floors are not carried out at once. A joining table lowers those in each lane that ends below its floor.

**Test.** `LocalLogChangesIT.aLaneThatIsLostAfterACollectionTakesRecordsAgain`.

**Cost.** Joining lists each lane's directory. Not measured. A lane that another producer had filled past the floor needed
[a further fix](an-old-floor-refused-a-lane-that-was-filled-again.md).
