# A catalog that went back erased a lane's last write, and its drop deleted forgotten rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A32.

Bug A32. Found by reading the fix of A22.

**How it showed.** A sole voter's disk went back by one write to a row store. Once its tokens had caught up, the next write erased those saved rows.
Dropping a table of such a catalog deleted the files and rows that it had forgotten, and that nobody had been shown.

**Cause.** A lane learnt that a write was saved only from its next write or collection, so the last one looked abandoned. And the catalog kept nothing of a departed
source's bounds that a collector could compare its store with.

**Fix.** After its commit, a writer confirms the revision in the lane. Writers, the collector and `salvage` refuse a catalog that shows an earlier one. A departure
records how far its store had got. A store that has confirmed more is kept until `backup discard --yes`.

**Test.** `ForgottenWritesIT`, which puts a voter's disk back.

**Cost.** Each write to a row store takes one more cut, one more transaction in each lane that it wrote, and one more read of every lane's state; not measured.
A departure has two more numbers. A dropped table whose files were partly lost is kept too. A write stays unconfirmed until the next one or a collection
if its writer dies, or loses the store, just after the commit. So do files that no collector has seen, but their rows are then still where they came from.
