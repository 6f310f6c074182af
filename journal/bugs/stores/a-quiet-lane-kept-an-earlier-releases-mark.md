# A quiet Kafka lane kept the weak mark of an earlier release

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N61.

Bug N61c, a gap in the fix of A12. Found by an independent test of the operator's tools.

**How it showed.** After an upgrade, a partition took no record. Kafka was then put back from a copy, and 100 of 150 new records were skipped without an error.

**Cause.** The earlier release's marks have no checksum, and a mark was renewed only when its lane grew.

**Fix.** A publisher's first round also renews each mark that has no checksum.

**Test.** `KafkaLongIT.aQuietLanesMarkOfAnEarlierReleaseGetsAChecksum`.

**Cost.** One more commit after an upgrade.
