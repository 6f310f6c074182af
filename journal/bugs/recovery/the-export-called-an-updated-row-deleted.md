# The export called an updated row deleted

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/30.

**Found by** an independent test of the operator's tools.

**How it showed.** The old version was under `deleted`, and the new one only under `other`. Following the manual lost the row. A keyed table did the same with a key whose later record was yet to be published again.

**Cause.** An update kills an origin as a delete does.

**Fix.** If its key lives on, both versions go to `other`, as for a lost correction.

**Test.** `RestoredEditsIT.anUpdatedRowIsNotCalledDeleted` and `aKeyWhoseLaterRecordIsYetToBePublishedIsNotCalledDeleted`.

**Cost.** None.
