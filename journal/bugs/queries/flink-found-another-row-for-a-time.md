# Flink found another row for a time

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/52.

Found by an independent test of the clients and connectors.

**How it showed.** Through the front, Flink answers `WHERE opens = TIME '01:02:03.5'` with the row of 01:02:03, and misses the right one. It does so
on a plain Iceberg table too, but the front does not refuse it, and no page names it. That breaks P146.

**Cause.** Flink takes the column for a TIME(0), and the filter's constant loses its fraction. MisreadValues counts only times that are finer than
milliseconds.

**Fix.** None yet.

**Test.** `harness/known-issues/engines/52-flink-finds-another-row-for-a-time.py`. In the control, the time is 01:02:04.
