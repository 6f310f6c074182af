# A bound date became a number or a time

Date: 2027-01-09. Area: queries. Status: open. Ids: statements/51.

Found by an independent test of the clients and connectors.

**How it showed.** With JDBC, setDate of 2024-03-05 stores 19787 in a long column and 00:00:19.787 in a time column, and setTime of 00:00:01 stores
1972-09-27 in a date column. DuckDB refuses each of these casts. That breaks P138 (values that JDBC would alter unseen are refused).

**Cause.** the driver keeps a date or a time as a bare count, and puts it into whatever type Parameters.announce has named. The server cannot see
which setter was called.

**Fix.** None yet.

**Test.** `harness/known-issues/statements/51-a-bound-date-becomes-a-number-or-a-time.py`. In the control, each column gets the setter of its own
type. A refusal counts as right.
