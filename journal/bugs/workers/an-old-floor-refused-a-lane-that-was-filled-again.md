# An old floor refused a lane that was filled again

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E40.

Bug E40. Found by reading [the fix of its sibling](an-old-floor-refused-a-local-logs-new-records.md).

**How it showed.** A collector's floor lay within a segment of a local log, so it stayed up. The lane was lost, and a producer filled it past the floor. A table
that attached the log from position 0 could then never ingest: "those below 10 were deleted".

**Cause.** A floor was only a position. It was known to be outdated only while the lane ended below it.

**Fix.** A local log's floor now has each lane's mark of the frame just below it, as a published end has. A joining table lowers the floor in every lane that
has another frame there.

**Test.** The third case of `LocalLogChangesIT.aLaneThatIsLostAfterACollectionTakesRecordsAgain`.

**Cost.** A trim and a join each read one more frame in each lane; not measured. A floor that an earlier release left has no marks until the collector raises it.
