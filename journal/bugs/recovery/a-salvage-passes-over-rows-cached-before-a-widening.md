# A salvage passes over rows cached before a widening

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/75.

Found by an independent test of the fixes to recovery, at e7b64a45.

**How it showed.** A row store loses rows that the cache has. If a float is widened before the salvage, it rescues none and does not say so. The export is empty, and the discard asks for no count.

**Cause.** `LastCopies` took only the files of `SourceCover.sameSchema`, which are those that a query may read. That leaves out the files from before a widening of a float, a decimal or a struct, a remap, and a relocation of the source.

**Fix.** It takes each of the source's files that the cache lists, whatever its schema, and reads the columns that the file and the table share, in their present types. The values of a remapped column are another field's, so they are exported beside it as `COLUMN_before_remap`. A key stays in its column, since the export compares rows by it. A dropped column is left out.

**Test.** `LastCopiesIT`. Its cases of a float, a decimal, a struct, a remap and a relocation failed without the fix.

**Cost.** A salvage reads those files too.
