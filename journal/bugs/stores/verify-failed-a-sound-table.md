# `verify` failed a sound table

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N4.

Bug N4. Found by an independent test of the operator's tools.

**How it showed.** Once a row store in which a row had been deleted was detached, `verify` reported a gap. Once a row store had taken the name of a
detached log, it reported duplicates.

**Cause.** The bound on deletions came from the row stores that were still attached. And names were compared only within a kind of source, so two rows
could share an origin.

**Fix.** The catalog [counts deletions](verify-passed-a-table-that-lacked-rows.md) for the whole life of a table. A row store may not take the name of a
detached log whose rows the table has, nor a log that of a detached row store.

**Test.** `VerifyIT.aDeletionIsNoGapOnceItsRowStoreIsDetached` and `aRowStoreMayNotRepeatTheOriginsOfADetachedLog`.

**Cost.** Such an attachment needs another name.
