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

**What it does not cover.** A restore forgets what finished after its backup, as it does every commit. To keep 500 copies on a log's board would make each collector's round read them.
