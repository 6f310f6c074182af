# An ingest advised skipping other files' rows

Date: 2027-01-09. Area: workers. Status: fixed.

Found by an independent test of ingests at 96207ec5, as a lead.

**How it showed.** The mended last file of a failed directory, named alone, was advised `--skip 50000`. That counted the earlier files' rows, and so would have left out rows that the table lacked.

**Cause.** A similar input was taken to have its rows in the same places.

**Fix.** If a sampled row has moved, the refusal gives no count, and says to take the table's rows out of the input.

**Test.** `RepeatedInputsIT.theMendedFileOfAFailedDirectoryIsNotToldToSkipTheRowsOfOtherFiles`.

**Cost.** None.
