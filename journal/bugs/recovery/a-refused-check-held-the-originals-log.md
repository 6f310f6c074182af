# A refused check held the original's log for ever

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: E17.

Bug E17. Found by an independent test of restores.

**How it showed.** A trial copy's `backup check` rightly refused, but the original's log was never trimmed again. And the name of
a table that was dropped in quarantine could not be used again.

**Cause.** The check read a log's floor by posting a hold, with a version that the original never reaches. A drop left the name in
quarantine.

**Fix.** The check first verifies without writing, then takes the stores over, verifies their bounds again, and lifts. A drop
frees the name.

**Test.** `StoreCheckTest.theCheckWritesNothing` and `BackupTest.aDropInQuarantineFreesTheNameAndGivesNoCollectorTheStores`.

**Cost.** The check surveys each store twice; not measured. The stores of a table that is dropped in quarantine are never freed by
fedcat.
