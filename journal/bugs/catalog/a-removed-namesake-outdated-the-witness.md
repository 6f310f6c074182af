# A removed voter of the same name outdated its successor's witness

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: D19.

Bug D19, a sibling of [N151](a-removed-namesake-shared-the-witness.md). Found by an independent test of the promises.

**How it showed.** A voter was removed, and a new one took its name at another address. The old one was started once more. After its next kill, the new one waited for all the other voters, so two of three with intact disks and witnesses served nothing.

**Cause.** [Generations](../../decisions/former-hosts.md) went by name. The old process announced a higher one, which made the new voter's witness look left behind.

**Fix.** A generation belongs to a member: its name and a hash of its address.

**Why it is safe.** A generation must outdate a witness whenever a later process has made promises that the witness's owner is bound by. A data directory and a witness each belong to one name and address, and are refused or ignored under another.
Raft and the read rounds count votes and answers by name and address too. So a namesake's promises bind only the namesake, just as if it had another name, and the argument for generations applies to each member unchanged.
Two addresses with the same hash share a generation, as all did before, which can only outdate a witness needlessly.

**Test.** `ChangingHostsTest.aRemovedVoterOfTheSameNameDoesNotOutdateAWitness`. The rest of the simulation passes unchanged.

**Cost.** Each Raft message is nine bytes longer for each member, and a removed namesake keeps its entry. A read replica's certificate proves only a name, so its thief could have announced addresses without end.
A voter therefore records at most 100 for a name, and warns that the next node needs another name (`GenerationStoreTest`).
Generations that an earlier build of disk format 10 wrote are ignored. No release has that format.
