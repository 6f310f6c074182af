# A local log's floor was lost with its holds

Date: 2027-01-09. Area: stores. Status: fixed. Ids: recovery/26.

**Found by** an independent test of the operator's tools.

**How it showed.** The holds were lost during a slow trim. A new table joined and showed those records, and then lost them.

**Cause.** The floor, which announces a trim, lay only among the holds.

**Fix.** A local log keeps its floors in a second directory too. A topic does not: earlier releases would fail on such a note in its roster.

**Test.** `MirroredFloorsTest`.

**Cost.** One more small file for each trim.
