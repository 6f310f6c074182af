# A long numeral held a pool's slots

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N203.

Bug N203. Found by an independent test of the clients, with a tenant's key.

**How it showed.** Two of a tenant's tables each had a record whose decimal was a string of four million digits. A pool of one core then moved no other tenant's rows.

**Cause.** The JDK parses a decimal, and strips its zeros, in time that grows with the square of its digits. The parser of JSON limits numbers, but not strings. A mover that computes keeps its slot.

**Fix.** `Values`, through which every store's values pass, refuses a decimal's text of over 1,000 characters, and a number of over 4,000 bits, as Avro could bring.

**Test.** `ValuesTest.aDecimalOfMillionsOfDigitsIsRefusedAtOnce`.

**Cost.** Another producer's record that pads a decimal to over 1,000 characters no longer fits, and stops its lane like any such record.
