# Avro's big-decimal did not fit a decimal

Date: 2027-01-09. Area: stores. Status: fixed.

Found by reading the code against the guide, by which logical types fit their columns.

**How it showed.** A record with a `big-decimal` was a bad one in a `decimal` column. No value was misread.

**Cause.** That type had no conversion, so its value stayed bytes.

**Fix.** It is decoded for a `decimal` column, which a new table's proposal now has. A `binary` column reads the same bytes as before.

**Test.** `AvroValuesTest.aUsualEncodingFitsItsUsualColumn`. A map of enums was suspected too, and was right in each of four mappings there.

**Cost.** Earlier releases still cannot read such a record in a log.
