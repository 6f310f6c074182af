# Parquet values were changed to fit

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/17.

Found by an independent test of loads and ingests.

**How it showed.** The float 123456792 became the decimal 123456790, and a string for a `binary` was decoded as Base64.

**Cause.** `TypedValue` left these to the rules for text.

**Fix.** A float fits a decimal only with its exact value, and a string gives its UTF-8 bytes.

**Test.** `InputsIT.aTypedValueIsStoredExactly`.

**Cost.** The double 0.1 fits no decimal. It was stored as 0.10, against the promise.
