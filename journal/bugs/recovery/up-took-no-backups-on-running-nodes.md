# `fedcat up` on running nodes took no backups

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: newcomer/01.

**Found by** a newcomer's walk through the guides.

**How it showed.** It exited with 0, and nothing said that no backup was being taken.

**Cause.** It only edited the files of nodes that had read them already.

**Fix.** It restarts those voters, one at a time.

**Test.** `UpIT.upMakesRunningNodesTakeBackupsAndStartsNoWorkersAfterARestore`.

**Cost.** A sole voter is away for a few seconds.
