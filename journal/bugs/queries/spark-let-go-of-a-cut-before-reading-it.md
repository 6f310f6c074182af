# Spark let go of a cut before an iterator or an RDD had read it

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N2.

Bug N2. Found by an independent test of the clients and connectors, after the first list of bugs was made.

**How it showed.** A job that read through `toLocalIterator()` or `rdd()` took no named pin, and failed on collected data once it had outlasted the retention.

**Cause.** The plugin took each action that Spark reported for the query's end. Spark reports those two at once.

**Fix.** Only the actions that are known to read all their rows end the pin. Any other cut is held for as long as something refers to it.

**Test.** `SparkLongIT.aQueryThatIsReadThroughAnIteratorTakesAPin`.

**Cost.** Such a query's pin lasts until the driver's garbage collector finds its plan unused.
