# A relocation left the checksums of attached files behind

Date: 2027-01-10. Area: stores. Status: fixed. It was never released.

**How it showed.** `table relocate` accepted a copy of a file store without its `sums`. No attached file that needs a checksum could then be read.

**Cause.** The check looked only for what the relocated source names, and the list is named by another source.

**Fix.** It reads each list that the table names at the new location.

**Test.** `AttachedTableIT`.
