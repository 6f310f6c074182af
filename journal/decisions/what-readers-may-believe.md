# What readers may believe

Date: 2027-01-09. Area: queries. Status: in use.

**Problem.** Readers took a cached file for all the rows of its range, whoever had written it and under whichever cut. The front listed files that stock engines misread after a change of schema.

**Choice.**

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which cuts may use a cached file | It records the positions that it omits, and serves only cuts in which those are dead | Judging by its range alone: an older cut silently lost rows |
| Whose cached rows may be stored | Statements, corrections and movers read only files that a worker has signed | The same for queries: fronts cannot sign, and engines open files by their paths |
| Files that a stock engine would misread | The front lists converted copies, if the store has less than 256 MiB | Copies of any store: one added column would copy all of it before the next answer. A refusal: it stops every query of the table |
| When a copy of an own file goes | With its schema, or when a purge finds its original gone. Its name says which that is | Searching copies for the purged rows: manifests have bounds, but no origins |

**Limits.** Whoever may write to `cache/` can forge the answers of queries. Larger stores keep [the engines' faults](../bugs/queries/python-readers-misread-earlier-files.md).
