# A pool never took up mended credentials

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E32.

Bug E32. Found by an independent test of the operator's tools.

**How it showed.** PostgreSQL's password was changed and the settings file was mended. A new process read the table, but 90 s later the pool still failed.

**Cause.** Every process read the file once, and kept each store open for good.

**Fix.** `StoreSettings` follows its file, and `Stores` opens a store anew when the settings of its location have changed. That covers pools, single
workers, the SQL server, the front and the engines' plugins.

**Test.** `PostgresLongIT.aPasswordThatWasMendedIsTakenUp` and `StoreSettingsTest.whatWasOpenedIsOpenedAnewOnceItsOwnSettingsChange`.

**Cost.** A busy process reads the file once a second. A store that was replaced stays open [for an hour](../security/changed-credentials-left-a-client-open.md), since a query may still be reading it.
