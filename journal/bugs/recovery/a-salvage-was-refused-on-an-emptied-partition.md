# A salvage was refused on an emptied partition

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N164.

Bug N164. Found by an independent test of the operator's tools.

**How it showed.** A Kafka partition got records after a backup, and was then trimmed empty, as any quiet one is. The salvage of that backup was refused with `wrong_log`, so no row came back.

**Cause.** A salvage publishes the trimmed positions, with the mark that the log gives for its end. An empty partition gave none, and [the fix of N61](a-publish-erased-a-lanes-revision.md) refuses a publish that would erase a mark.

**Fix.** A partition that has had records always gets a mark. If it has no batch left, the mark has only its epoch, as it already did when such a partition had grown.

**Test.** `KafkaLongIT.aLaneThatWasTrimmedEmptyGetsAMarkWithWhichASalvageCanPublishIt`, and the finder's script.

**Cost.** A lane that is attached at the end of an emptied partition takes one more publish.
