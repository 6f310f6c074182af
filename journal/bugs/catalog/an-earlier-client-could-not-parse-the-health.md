# An earlier client could not parse the health

Date: 2027-01-10. Area: catalog. Status: fixed.

**How it showed.** The client of `9929a886` does not know the status `incomplete`. One such table spoiled a whole page of the health for its commands and pools.

**Cause.** The reply did not depend on the client's level.

**Fix.** A client below level 18 gets `healthy`, as its release gave, with the fields among the problems. A tool that names no level gets `incomplete`.

**Test.** `EarlierHealthTest`.
