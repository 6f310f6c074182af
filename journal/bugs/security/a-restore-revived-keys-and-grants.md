# A restore revived revoked keys and grants unasked

Date: 2027-01-06. Area: security. Status: fixed. Ids: C7.

Bug C7. Found by an independent test of restores.

**How it showed.** `cluster up --restore` kept all access keys without a word, and no command could leave out the grants.

**Cause.** Only `backup restore` asked, and only about keys.

**Fix.** `Restoring.found` itself demands a choice for keys and for grants, if the backup has any. All commands that restore share
the options `--keys` and `--grants`. `backup show` lists the grants.

**Test.** `SecurityCommandsIT.aRestoreRevivesKeysOnlyIfItIsToldTo`.

**Cost.** Scripts that restore a backup with grants must add `--grants`.
