# Rows were cached in an empty mount point

Date: 2027-01-09. Area: stores. Status: fixed. Ids: newcomer/02.

**Found by** a newcomer's walk through the guides.

**How it showed.** While a file store's volume was away, the cache wrote rows into the empty directory. The returning volume hid them from collectors and purges.

**Cause.** The cache's writers did not look for the marker.

**Fix.** One method makes every directory of a local file store, and it looks first.

**Test.** `NotFoundIsNotEmptyIT.nothingIsCachedInAnEmptyMountPoint`.

**Cost.** One more system call for each cached file.
