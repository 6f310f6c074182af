# A relocation left a hold on a shared log

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/65.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** One of a log's two tables was relocated to a copy. Its hold stayed, so the other's log was never trimmed, without a reason. The other's copied hold did the same to the copy.

**Cause.** The catalog forgets a source's former location once the horizon has passed.

**Fix.** A relocation notes that location on the copy. Once no pinned cut reads it, the table's collector ends its hold there, unless it finds the note there too, as behind a link. A hold in the copy is only named, since its table may follow; `table trim --release` ends it.

**Test.** `StrandedHoldsIT`.

**Cost.** One more reading of a local log's holds in each round.
