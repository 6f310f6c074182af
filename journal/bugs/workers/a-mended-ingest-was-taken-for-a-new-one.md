# A mended ingest was taken for a new one

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/13, inputs/14, K18.

Found by an independent test of loads and ingests.

**How it showed.** A mended file's new name sorted first in its directory, or pandas spelt `true` as `True`. The repeat doubled 50,000 rows.

**Cause.** An input was known only by the text of its first batch.

**Fix.** [Samples are of fitted values, and the note has the input's path](../../decisions/knowing-an-input-again.md). A differing input from that path is searched to its end for the samples, and refused if it has one.

**Test.** `RepeatedInputsIT.anIngestOfADirectoryWhoseMendedFileSortsFirstIsRefused` and `anIngestIsRecognisedInAnotherSpelling`.

**Cost.** It takes format level 14. While such a note is left, each input from its path is read twice.
