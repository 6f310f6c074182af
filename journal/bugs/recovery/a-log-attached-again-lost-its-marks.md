# A log that was attached again lost its marks

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: B9.

Bug B9. Found by an independent test of the stores.

**How it showed.** After a discard and an attach, records showed the values of a dropped column in a new one of that name, and a widened float read with other digits. The log was also never trimmed again.

**Cause.** The new source knew nothing of the former one: neither its marks, nor the positions from which the table had taken records.

**Fix.** `Resumption` gives back the columns' marks, the float marks and the first positions. A column that was added or widened meanwhile is marked at the former end. The resumed
records show at once, so `table attach` takes the table's hold on the log. Lanes that are named as truncated have no marks, and the command warns of that.

An independent test of the operator's tools broke the first fix twice, since a local log was recognised only by its path. `table attach` now reads its identity, and a publish
that reveals a former log which did not resume is refused.

**Test.** `LogSourceTest.recordsThatComeBackReadAsTheyDid` and `aLogThatIsAttachedAgainGetsBackWhatShowsATruncationAndWhatAllowsTrimming`.

**Cost.** The catalog keeps a detached log's schema, mapping and bounds until it is attached again. It must come back with every lane that has records to show.
