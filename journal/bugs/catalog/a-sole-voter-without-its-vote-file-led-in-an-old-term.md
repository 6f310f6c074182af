# A sole voter without its file of votes led in an old term

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: D18.

Bug D18. Found by an independent test of the promises.

**How it showed.** A sole voter rebooted without `term/vote`. It said nothing, and led in a term below that of its log. Its disk then went back, and it served an older version though its witness was intact.

**Cause.** A missing file read as term 0. Positions compare by term first, so the entries of the low term counted as behind the old ones, and the witness stopped following the log.
Other voters usually supply the term, but not if they have all lost the file.

**Fix.** A term is stored before any entry of it. So at its start, a voter whose term is below that of its log's or snapshot's last entry warns, and takes that term, before its gate can open.
It does not halt, because a sole voter would have no way to go on.

**Why it is safe.** The disk then holds a term, no vote, and a log that ends in that term, like that of a follower which learnt the term from a leader. It may have lost a vote or a later term, like any disk that went back, and the gate deals with that unchanged:
it passes votes only above a least term, which is at least the disk's. A sole voter promises nothing in a term until it has stored an entry of it, so its next term is above every one that counts.

**Test.** `LostVoteFileTest`, and `RestoringTest.aVoterThatHasLostItsVoteFileTakesTheTermOfItsSnapshot`.

**Cost.** None is known.
