# A question mark in a location deleted other tables' files

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A1.

Bug A1. Found by an independent test of security.

**How it showed.** With `s3://lake/ops?region=eu-west-1` as a location, a mover wrote its data file and its manifest to one key. With
`s3://lake/#`, the collector deleted every table's files in the bucket. It also deleted a table that lay below its own `data` directory.

**Cause.** Iceberg's S3 client drops all that follows `?` or `#`. And a listing of an object store includes all that lies deeper.

**Fix.** The catalog refuses both characters in a file store's URL and in a committed path, and a store does not open such a location.
`ShallowFileIO` leaves only a directory's own files in each listing of a store, so orphans, the cache and fences are all covered in one place.

**Test.** `LogSourceTest.aFileStoresUrlHasNoQueryAndNoFragment`, and in `S3LongIT` `aLocationWithAQueryOrAFragmentIsNotOpened` and
`aTableThatLiesBelowAnothersDataKeepsItsFiles`.

**Cost.** A table that already has such a location must be relocated before its workers run again.
