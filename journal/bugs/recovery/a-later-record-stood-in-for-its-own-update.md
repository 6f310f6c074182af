# A later record stood in for its own update

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** In a table without a key, a row reached the log after the backup, and an UPDATE left it equal. The export had it in `deleted`, and its new version in `other`, so following the guide lost it.

**Cause.** [The first fix](the-export-withholds-updated-rows-without-a-key.md) took every row that the backup lacked for one that was added after the restore. But a restored table publishes the lost catalog's records again.

**Fix.** A row stands in for no equal one of a history that is known to have had it. Beside the backup, three things show that: the row died in that history, it has a living copy from it, or it was in its log at each later takeover. Takeovers now note the logs' ends for every table, and not only for keyed ones.

**Not chosen.** To let no dead row stand in, or to ask only the last takeover. Either ingests a row twice if one backup is restored twice.

**What stays in doubt.** Nothing says where a log ended that the backup did not have. If a lost statement inserted an equal of such a record, and that was never moved, the stores are the same as if the row had been ingested again. It is in `other`.

**Test.** `RestoredEditsIT.norDoesARecordThatTheLostCatalogsLogHad` and `norDoesARowThatStandsForTheLostOneOfItsOwnOrigin`. The simulation had missed it because all its tables had a key, and because it accepts a row that is only named in `other`. Its seeds from 2000000 on have no key, and must be exact.

**Cost.** A takeover asks each log for its ends.
