# `table relocate` took a copy of a row store with damaged values

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N97.

Bug N97, which the fix of N20 had missed. Found by an independent test of the clients and stores.

**How it showed.** A tool cut long texts short while it copied a row store. The relocation was saved, scans of that column failed, and after the next write there was no way back.

**Cause.** The check read every row but no column, and a row store checks only the columns that are read.

**Fix.** It reads all columns of a row store.

**Test.** `LocalLogChangesIT.aRowStoreIsNotRelocatedToACopyWithADamagedValue`.

**Cost.** A relocation reads more.
