# A named ingest keeps its note

Date: 2027-01-10. Area: workers. Status: in use.

**Problem.** A review ran `ingest --id job-1` twice, and got 6 rows for 3. A scheduler that loses an exit code does that, and so does a kill during the last commit.

| Option | Verdict |
|---|---|
| Remember every finished input, as `load` does | Unnamed pipes of equal rows may be meant, and would be lost |
| Keep the note as it is, with all rows done | It has samples of values, which outlive a purge. An earlier release would count it among the 1,000 unfinished ones, and a salvage would rewrite 500 of them in one commit |
| Keep only the name, in the catalog's list of finishes | Another input under that name would be skipped in silence |
| **A small note of another shape, with the input's digests** | Chosen. It needs no format level, and an earlier release refuses its name |

A repeat reads all of its input, and is refused if that differs, or if the table was salvaged since. The newest 500 are kept.

**After a restore.** The catalog forgets what finished after its backup, while the log shows those rows again, so [a repeat doubled them](../bugs/workers/a-restore-forgot-finished-ingests.md).
To keep 500 copies on a log's board would make each collector's round read them. So the board has one list of the names' hashes, of at most 10 kB. A name that is listed there from before the restore, and has no note, is refused.
