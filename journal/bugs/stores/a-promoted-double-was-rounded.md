# A promoted double was rounded

Date: 2027-01-10. Area: stores. Status: fixed. Ids: outside/66.

**How it showed.** A producer promoted an Avro `float` to a `double`, and the `float` column rounded its values. Widening the column afterwards did not bring the digits back.

**Cause.** A `float` column rounds whatever it gets, and a widening keeps the values of all published records. So the record must not be published.

**First attempt.** `FieldWatch` stopped a partition whose schema had a `double` for a `float`. It ran only under `new_fields: add`, missed a map's key, unions and whole numbers, and stopped values that fit.

**Not chosen.** Refusing the value when it is read would fail the records that earlier releases have published, and make their moved copies differ from the log. That needs a mark for each lane.

**Fix.** `FloatScreen` replaces that check. Before a log with a registry is published, by a publisher, a resolver or a salvage, its new records' float columns are decoded, and a lane waits at a number that would be rounded.
Only tables with a `float` pay: their records are passed over once more, and a backlog is read before it is published.

**Left as it is.** JSON and decimals round, as the manual says. A `double` takes a `long` as Avro's own promotion does.
`schema remap-column` checks the published records itself. A remap through the API does not, and a publish that is in flight while a `float` is added or remapped was screened without it.

**Tests.** `NewFieldsLongIT.aNumberThatAFloatWouldRoundWaitsForAWiderColumn`, and `CompatibleChangesTest.aPublishersReaderRefusesWhatAFloatWouldRoundAtAnyDepth`.
