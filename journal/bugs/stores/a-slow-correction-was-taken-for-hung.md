# A slow correction was taken for a hung one, in every try

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N19.

Bug N19, which the fix of E4 caused. Found by an independent test of the operator's tools.

**How it showed.** With PostgreSQL 80 ms away and another writer at work, a file of corrections failed in every try.

**Cause.** Its lookups noted no progress and hardly computed, so the worker gave its claim up. It was then fenced before its commit, which is the only point at which slow work earns more time.

**Fix.** Each lookup counts as progress.

**Test.** `SlowLookupsIT`.

**Cost.** None.
