# The health hid a quarantine

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: newcomer/04.

Found by an independent test that followed the manual as a newcomer.

**How it showed.** After a restore, the health advised starting workers that were running. A table without a log was only `unmonitored`, which has no alert.

**Cause.** `HealthRules` did not ask about the quarantine.

**Fix.** Such a table is `unattended`, which has an alert, and the reason names `backup check`. A new status would have broken earlier clients.

**Test.** `HealthRulesTest`.

**Cost.** None.
