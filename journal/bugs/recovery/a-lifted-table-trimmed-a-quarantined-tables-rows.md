# A table that was lifted first trimmed the rows of one in quarantine

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N17.

Bug N17. Found by an independent test of the operator's tools.

**How it showed.** Two tables shared a topic. After a restore, one passed its check, and its collector trimmed records that the other still showed.

**Cause.** Until its own takeover, a restored table has only the old catalog's hold, which may have moved on since the backup.

**Fix.** That of [A29](../stores/a-restore-of-kafka-forgot-a-hold.md): a collector trims only while each table that reads the log has a hold that covers what it shows.

**Test.** `OldBackupIT.aTableThatIsLiftedFirstTrimsNothingThatAnotherInQuarantineShows`.

**Cost.** Such a log is not trimmed until all its tables have left their quarantine, or have been dropped.
