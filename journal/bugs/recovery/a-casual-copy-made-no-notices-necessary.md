# A first backup with `--copy` made no notices necessary

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/18.

**Found by** an independent test of the operator's tools.

**How it showed.** A log was relocated afterwards. The copy passed its check at the old location, and later rows were in no export.

**Cause.** The catalog never heard of the copy.

**Fix.** From format level 14 on, the command tells it. No version is protected by that.

**Test.** `NoticesIT.aCopyMakesNoticesNecessaryToo`.

**Cost.** A new field of a request, at level 14.
