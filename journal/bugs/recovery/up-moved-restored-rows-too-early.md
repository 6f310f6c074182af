# `fedcat up --restore` moved rows before their columns could be added again

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: newcomer/05.

**Found by** a newcomer's walk through the guides.

**How it showed.** A column from after the backup read as null.

**Cause.** It started a pool, which moved the rows as soon as the quarantine ended.

**Fix.** It starts no workers, and says what to do first.

**Test.** `UpIT.upMakesRunningNodesTakeBackupsAndStartsNoWorkersAfterARestore`.

**Cost.** None.
