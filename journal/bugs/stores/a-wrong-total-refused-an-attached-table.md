# A wrong total refused a sound attached table

Date: 2027-01-09. Area: stores. Status: fixed. Ids: again/03.

Found by an independent test of outside formats.

**How it showed.** A table was refused because its snapshot's optional summary had a wrong `total-records`.

**Cause.** That total is the only sign of a manifest list that was cut short, and any difference counted.

**Fix.** An owner's list counts as cut short only if it has both fewer rows and fewer files than the summary says.

**Test.** `AttachedFieldsTest.aWrongTotalInTheSummaryRefusesOnlyAListThatAlsoLacksFiles`.

**Cost.** None.
