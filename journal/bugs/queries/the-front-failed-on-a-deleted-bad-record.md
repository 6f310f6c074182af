# The front failed on a deleted bad record

Date: 2027-01-09. Area: queries. Status: fixed. Ids: K43.

The manual had admitted it.

**How it showed.** A log's record that did not fit the schema was deleted. Through the front, its column still could not be read.

**Cause.** The file that stands for uncached records took dead misfits for live ones.

**Fix.** It passes over them, as every other reader does.

**Test.** `IcebergRestIT.deletedRecordsThatDoNotFitFailNoQuery`.

**Cost.** None.
