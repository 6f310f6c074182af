# A truncated lane that was attached again revived its dead rows

Date: 2027-01-08. Area: recovery. Status: fixed. Ids: N255.

**How it showed.** The promise check deleted offset 5, let Kafka lose the offsets from 300 on, and attached the log again with `--allow-overlap`. The row returned, and `verify` passed.

**Cause.** Deaths go by a source's name, and `ReturningLog` copied those of the sound lanes only. Reading it again showed three more ways of the same kind.

1. It dropped a truncated lane's deaths below the new start too, so a later attachment with a lower start revived them.
2. It looked only at the log's last name. A row that had moved under an earlier name, and died later, was not seen.
3. A log attached with `--no-check` at another path got no deaths. Its first publish was refused only if there was something to resume.

**Options.**

- Keep all of the lane's deaths. They would hide new records at the same positions, which loses data.
- Record a hash of each dead record. A statement would have to fetch the log for rows that have long moved, and a purge would leave the hashes.
- Find the point from Kafka's leader epochs. That works for an unclean election, but not for a restored broker or a local log.
- Refuse until the operator gives the point. The manual already has them look it up, in order to choose the start. Chosen.

**Fix.** `ReturningLog` gathers the deaths of all the log's names. If a truncated lane has one at or above its start, the attachment needs `--new-from LANE=POSITION`, and keeps those below.
With that position it also refuses a start that would take old, moved records again. The catalog refuses the first publish of an edited table's log whose identity turns out not to fit its name.

**Tests.** Three in `LocalLogChangesIT`, from `aTruncatedLaneRevivesNoDeadRowAndHidesNoNewOne` on. Each failed before.

**What remains.** A false position gives wrong rows, as a false start does. A copy of a log under another identity is another log.
