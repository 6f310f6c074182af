# A date could begin with a sign and a zero

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N169.

Bug N169. Found by `StrictTextTest`, whose typing mistakes are random.

**How it showed.** That test failed now and then: `+02028-02-29` was taken for the date 2028-02-29. It expects mistyped text to be refused, or kept exactly.

**Cause.** Java's parser allows a year of more than four digits after a sign, even if the first is a zero.

**Fix.** Such a date is refused. The test is unchanged, and passed a run of three million tries, five times as many as there are mistakes that it can make.

**Test.** A new row of `JsonRecordsTest`.

**Cost.** A log record with such a date no longer fits its column.
