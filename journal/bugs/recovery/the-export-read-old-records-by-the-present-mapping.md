# The export read kept records by a mapping that they never had

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/06, recovery/07.

**Found by** an independent test of the operator's tools.

**How it showed.** After a remap and a salvage, the export left out the last copies of rows, and the discard asked for no number. From a detached log it wrote nulls for a remapped column.

**Cause.** The catalog remembers no earlier mapping. The export passed over records that did not fit the present one, and over keys that it did not read.

**Fix.** A record that does not fit is exported with all of its keys, unless no mapping could have made it a row. A topic's misfit in another format is named as unreadable. If the log was remapped or detached, the unread keys are exported as further columns, and a record in another format whole.

**Test.** `NotFoundIsNotEmptyIT.recordsFromBeforeARemapAreExportedWithAllTheirValues` and `aDetachedLogIsExportedWithTheKeysThatItsMappingRead`.

**Cost.** Such a log is read twice, and the operator must deal with the further columns before an ingest.
