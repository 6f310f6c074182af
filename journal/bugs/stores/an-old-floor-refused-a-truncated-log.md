# An old floor refused the new records of a truncated log

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E18.

Bug E18. Found by an independent test of the stores.

**How it showed.** After an unclean election on a topic with `trim=true`, the documented way out failed for good: the publisher said that the new records had been deleted.

**Cause.** The floor on the holds' topic stayed at the offset up to which the lost log had been trimmed.

**Fix.** After each round the collector takes down the floors that the topic's start has reached. A joining table reads the start after the floors, so it loses nothing by that.

**Test.** `KafkaLongIT.aFloorIsTakenDownOnceTheTopicIsTrimmedToIt`.

**Cost.** One more note on the holds' topic for each trim.
