# The documented way out of a truncated log skipped new records

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A23.

Bug A23. Found by an independent test of suspected weaknesses.

**How it showed.** A log was truncated below a lane's start, and grew again. Attached again from that start, as the error advised, it skipped the new records below it without a word.

**Cause.** A log that was attached again began with no end and no revision, so nothing could notice the truncation. The error also named the log's end as the place where the new records begin.

**Fix.** The catalog keeps a detached log as a `FormerLog`. When the same log is attached again, `Resumption` gives each lane back its end and revision. So a truncated lane fails
again until `--allow-overlap` names it. The error says that fedcat cannot tell where the new records begin. An operator who names the lane and gives too late a start still skips records.

**Test.** `LocalLogChangesIT.aLaneThatIsPutBackBelowItsStartSkipsNoNewRecordWhenItIsAttachedAgain`.

**Cost.** Snapshots and backups hold the former log. One from a backup of format 8 has nothing to resume. A truncated lane needs the option even if the truncation lay above its start.
