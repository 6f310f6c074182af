# Timestamps from the future stopped a lane

Date: 2027-01-09. Area: stores. Status: fixed. Ids: again/01.

Found by an independent rerun of the cases of earlier bugs.

**How it showed.** A Kafka producer's timestamps were two minutes ahead. After a minute its lane stopped moving.

**Cause.** To spare a fetch, a mover took a lane for young if the broker found any young record below its start. Records that had moved for being from the future later became young, one after another, for ever.

**Fix.** The mover always looks at the lane's own first records.

**Test.** `KafkaLongIT.aRecordThatHasMovedDoesNotMakeThoseFromTheFutureYoung`, which had asserted the shortcut.

**Cost.** Up to one more fetch for each lane after a hand-off; not measured.
