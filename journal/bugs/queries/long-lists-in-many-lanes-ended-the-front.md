# Long lists in many lanes ended the front

Date: 2027-01-09. Area: queries. Status: fixed. Ids: rows/48.

Found by an independent test of rows.

**How it showed.** Each of 16 partitions had one record with a list of 850,000 points, which is within the limit on a row. A front of 2 GiB ran out of heap at the first request.

**Cause.** Decoding makes a map of each struct, so it takes many times a record's length. The front read 16 ranges at once, and nothing bounded how many such records a process decodes together.

**Fix.** The readers of both kinds of log take a `DecodingTurn` for each record of 64 KiB or more. Together those records may have a 256th of the heap, and a longer one is decoded alone.
A turn covers no call to a server, so a table whose store is down holds up no other. Fewer ranges at once would have slowed every table, and left queries and movers as they were.

**Test.** `LongRecordsTest.readersOfLongListsDoNotFillTheHeapTogether`.

**Cost.** Fewer long records are decoded side by side: 8 MiB of them with a heap of 2 GiB. Not measured. Each reader still keeps the batch that it has decoded.
