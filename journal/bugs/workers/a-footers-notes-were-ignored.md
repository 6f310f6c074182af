# A footer's notes were ignored

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/15, inputs/21, inputs/32.

Found by an independent test of loads and ingests.

**How it showed.** pandas keeps an index of 101, 102, 103 only in the footer, and the column became null. Spark's legacy 1500-06-01 became 1500-06-11.

**Cause.** Nothing read the footer's keys.

**Fix.** `WriterNotes` reads them for both commands. The index is followed. A file with a part of a frame, or with several, does not hold it, and is refused: the first fix left those null, as a second test found. A legacy date before 15 October 1582, or a time before 1900, is refused, since rebasing a time needs Spark's tables of zones. The tests' keys were written by DuckDB, not by Spark.

**Test.** `InputsIT.whatPandasAndSparkNoteInAFooterCounts`.

**Cost.** A legacy file's dates and times are looked at one by one.
