# A widened float stopped trimming

Date: 2027-01-10. Area: workers. Status: fixed. Ids: stress/02.

**How it showed.** After a `float` column was widened, the collector kept a topic for good, while the table was `healthy`.

**Cause.** The mover had rounded a record's text to a float. The check rounded it to a double and then to a float. For a double that lies halfway between two floats, as the mean of two does, those can differ.

**Fix.** The fingerprint of such a value matches either neighbour, and no other float. Whatever the collector withholds now shows in the health.

**Test.** `AlteredCopiesIT.aNumberHalfwayBetweenTwoFloatsIsNotAlteredByAWidening`, `DoneAndHealthyLongIT`.
