# A renamed file from an archive is doubled

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/60.

Found by an independent test of loads, ingests and statements at 96207ec5.

**How it shows.** A loaded file whose time has whole seconds, as after tar, unzip or a download, is refused after a rename, though the guide says that it is skipped, and a job that always has `--copies load` doubles its rows.

**Cause.** `FileIdentity.of` adds the ctime for such a time, and a rename changes the ctime.

**Fix.** It adds the time of creation, which a rename keeps and a reused inode does not. Where the file system or Java gives none, the ctime is still used, and such a rename counts as a copy.

**Test.** `RepeatedInputsIT.anArchivesFileIsKnownAfterARenameButNotTakenForTheNext`.

**Cost.** None.
