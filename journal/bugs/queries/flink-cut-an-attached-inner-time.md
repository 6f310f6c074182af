# Flink cut an attached inner time

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/51.

Found by an independent test of the clients and connectors.

**How it showed.** Through the front, Flink reads a time with microseconds inside an attached struct, and gives milliseconds. The promised refusal
does not come. That breaks P146.

**Cause.** probably that of engines/07, and not traced further: MisreadValues.in looks for the table's inner id in a file that has the owner's.

**Fix.** None yet.

**Test.** `harness/known-issues/engines/51-flink-cuts-an-attached-inner-time.py`. In the control, the row is in the table's own log, and Flink is
refused.
