# A promoted double was rounded

Date: 2027-01-10. Area: stores. Status: open. Ids: outside/66.

**How it showed.** A producer promoted an Avro `float` to a `double`, and the `float` column rounded its values. Widening the column afterwards did not bring the digits back.

**Cause.** A `float` column rounds whatever it gets, and a widening keeps the values of all published records. So the record must not be published.

**Fix, in part.** Under `new_fields: add`, the publisher already sees each schema first. `FieldWatch` now stops the partition there if a `float` would read a `double`, at any depth. That covers every table from `--from-topic`.

**Test.** `CompatibleChangesTest.aLogThatAddsFieldsPublishesNoDoubleIntoAFloat`.

**Still open.** Any other log is published without being read. A column that reads one key of a map is not checked either.

**Plan.** Refusing the value when it is read would fail the records that are published already, and make their moved copies differ from the log. That needs a mark for each lane, and so a new level.
Without one, `NewFieldScreen.isNeeded` can hold for every Kafka log with a `float`. That costs such a log a fetch before each publish, and stops a table that has a `float` for a `double` on purpose, so it needs an upgrade step.
The publisher must also take a new cut before it reports the stop, since the column may just have been widened.
