# Earlier clients failed on replies that they could not parse

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: core/03, core/05.

Found by an independent test of the catalog, its upgrades and its guards.

**How it showed.** After `cluster upgrade`, an earlier `backup create` deleted the backup that it had fetched, and advised a restore with another release. One `edit` grant or claim made the lists of 3e28f9b0 fail as `malformed`.

**Cause.** Only cuts and retentions looked at the caller's level.

**Fix.** Backups, grants and claims are refused with "Upgrade this client", and the guide names the backup job. A caller that sends neither `Fedcat-Level` nor `Fedcat-Catalog` is no client of fedcat's, and still gets them.

**Test.** `FormatLevelIT.anEarlierClientIsToldToUpgradeWhereItCouldNotParseTheReply`.

**Cost.** None.
