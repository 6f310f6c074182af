# A catalog that went back deleted a confirmed load

Date: 2027-01-09. Area: workers. Status: fixed. Ids: recovery/01, recovery/02.

**Found by** an independent test of the operator's tools.

**How it showed.** A sole voter's disk went back over a load or a `DELETE` that no collector had seen yet. No worker failed, and the collector deleted the files.

**Cause.** Only collectors noted in a file store how far the table had come.

**Fix.** Every edit notes its count there before its caller hears of success. See [the decision](../../decisions/edits-leave-evidence.md).

**Test.** `ForgottenWritesIT.anEditThatNoCollectorHasSeenStopsCollectorsAndEditors`.

**Cost.** One more synced file and a few listings for each edit.
