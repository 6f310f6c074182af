# A changed large file was loaded in part

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/18.

Found by an independent test of loads and ingests.

**How it showed.** A file of over 512 MiB was loaded, its rows deleted, and its last value mended. The next load added 100,000 of its 600,000 rows.

**Cause.** A section's digest covers the bytes up to its end, and counted for any file that began alike.

**Fix.** A beginning counts only while its file is unfinished. That needs no new format.

**Test.** `RepeatedInputsIT.aLargeFileThatHasChangedAtItsEndIsANewOne`.

**Cost.** None.
