# Queries check vouchers too

Date: 2027-01-09. Area: stores. Status: in use.

## The problem

[A writer of the cache could forge answers](../bugs/security/a-writer-of-the-cache-forged-a-querys-answer.md). Once [corrections were signed](signed-corrections.md), queries could take the statements' way.
But a new process would then open every file, and count every old file's rows in the row store. For a day of 10,000 rows a second that is 6,600 requests and 864 million rows.

## Options

Only the last was built, and none was timed.

| Option | Why not |
|---|---|
| Accept that for each new process | Each `fedcat sql` and each Spark driver is one |
| Sign each index | The renderer would have to check every segment before it lists it, pages would need digests, and a front's index has no signature anyway |
| **A signed register beside the index** | Chosen. No format changes, and to lose it costs only time |

## The design

Once a minute, a renderer of 32 files or more checks them as a query would, and signs what it has learned. A process that meets as many unknown files reads the newest register first.
What it says of a file at a revision never becomes false, so an old register that is put back is only slow.

A front's index may be the newest for a moment, with its own unsigned files. A reader that finds such files also looks at the few indexes before it.
