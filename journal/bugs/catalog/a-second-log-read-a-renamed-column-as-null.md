# A second log read a renamed column as null

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B8.

Bug B8. Found by an independent test of the catalog.

**How it showed.** A column was renamed, and a second log was attached without a mapping while the first was still there. Producers kept the old key, so the column was null, and a hand-off made that permanent.

**Cause.** The check for a missing mapping looked only at logs that had been detached.

**Fix.** It looks at the attached logs too, which covers remapped columns and unique fields.

**Test.** `LogSourceTest.aSecondLogNeedsAMappingAfterARenameWhileTheFirstIsStillAttached`.

**Cost.** Such a log needs a `mapping`. The refusal lists the keys.
