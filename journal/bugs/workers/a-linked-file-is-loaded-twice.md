# A linked file was loaded twice

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/44.

Found by an independent test of the fixes to loads.

**How it showed.** A tree had a file with the column `port`, and a link to it in `port=Busan`. One load or ingest added each row twice.

**Cause.** Two names of a file were told apart by their directories' values, also those that the file does not take.

**Fix.** When a file turns up under a second name, its own columns are read, and left out of that comparison.

**Test.** `InputsIT.aLinkAddsNoRowsIfTheFileHasItsDirectorysColumn`.

**Cost.** Such a file of JSON lines is read once more.
