# A failback revived rows that were given up

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N216.

Bug N216. Found by an independent test of the operator's tools.

**How it showed.** A failover lost two rows of a row store. They were given up by a salvage, and ingested again. The former primary was then put back as it was, and salvaged too.
The two rows showed twice, and `verify` passed.

**Cause.** Only the lane recorded which positions a salvage gave up, and the former primary lacked that record. To the catalog a salvage was a publish of no rows, so the second one could not tell it from any other lost write.

**Fix.** The commit of a salvage also sets a note, `salvage:SOURCE:LANE`, with its revision and all the positions that the lane has given up. The salvage of a copy that lacks that revision gives them up again,
keeps a copy of their rows, and says so beforehand. Notes are in backups already, so no format changed.

**Test.** `LostWritesIT.aFailbackRevivesNoRowThatASalvageGaveUp`, `GivenUpTest`, and the finder's script.

**Cost.** A lane that has given up rows keeps a note for good. A better copy that turns up after a salvage brings those rows back only once the note is forgotten, since nothing tells whether they were sent again.
A note has up to 10,000 stretches of positions. Beyond that the closest are joined, and an older copy then gives up the rows between them too. The salvages of an earlier release have no note.
