# An added column made old Avro and Protobuf records bad

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/53.

Found by an independent test of outside formats and services.

**How it showed.** Published records had a date without a day in a field that no column read. Once a column of that name was added, they failed queries.

**Cause.** The field was converted before the record's position was compared with the column's mark.

**Fix.** Both decoders pass over a column that was added after the record.

**Test.** `RecordDecoderTest.aFieldIsNotConvertedForAColumnThatWasAddedAfterItsRecord`.

**Cost.** None.
