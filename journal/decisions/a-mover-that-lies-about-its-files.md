# A mover that lies about its files

Date: 2027-01-06. Area: workers. Status: decided.

An admitted weakness, listed by an independent review of the documents. The rows are no longer lost, but queries are still wrong. This says why that cannot be prevented.

**How it shows.** Somebody's own mover commits a hand-off whose files lack rows, repeat rows or hold other values. Queries are wrong from that version on.
`VerifyIT` makes such hand-offs.

**Why no check stops a liar.** To hand off, a mover needs `write` on the table, and write access to the file store. With the first it may correct or delete any row of a row store, and hand any
range off to nowhere. With the second it may replace a file after any check has read it. So a lie gains it nothing that it is
not allowed to do openly. Only grants can stop it.

**Why the catalog cannot stop a mistake.** The honest and the faulty mover send the same commit. They differ only in the contents of two stores, which the state machine may not read: every voter
must reach the same outcome from the log alone. A count does not help, since a gap and a duplicate cancel out, and values can be wrong. The wrong version can be kept from readers only if a trusted
process reads the source and the copy before the commit. That process does all of a mover's reading, and is better used as the mover. fedcat's own reads back what it writes.

**Why no reader can fail instead.** Take a mover that hands off the positions 0 to 100 with a file of 60 rows. There is an honest history with the same commits and the same files: 40 of those positions
were markers or aborted records of Kafka's transactions, or rows that had been deleted. There, 60 is the right answer, so a reader that goes by the cut and the files must give it in both.
Only the source's records tell the two apart. A reader that checked them would read all that has moved a second time, and could do so only until the trim. That is the collector's search, which is done once.

**Why a count is not enough.** The catalog could require that a hand-off's rows and skipped positions add up to its ranges. But the mover reports both numbers, and it learns the second as fedcat's own does,
by taking the rows that it has read from the positions. A mover that misses rows thus reports a sum that is right. For a row store the catalog does not know how many rows of a range are left at all.
The rule would catch only a mover that contradicts itself, and would refuse the clients that give a count for information only, as the independent checker does. This was weighed, and not built.

**Why the catalog cannot go back.** Lowering the source's `start` again would show the 60 copied rows twice, since bounds are one range for each lane. Their manifest cannot be taken out either once a fold has merged it.

**What is done.** `fedcat verify` finds missing and doubled rows by their origins, [also once a topic is trimmed](../bugs/stores/verify-could-not-tell-lost-rows-from-markers.md). A named pin keeps the source's copy
for as long as an operator wants to compare it.

The collector [keeps the source's copy](../bugs/workers/the-collector-freed-rows-that-a-mover-had-not-copied.md) of every row that is missing.
It does not put them back by itself. It cannot always tell a lost row from one that was deleted or given up, and queries would be wrong until it ran in any case.
