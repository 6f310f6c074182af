# The SQL server grew by a gigabyte

Date: 2027-01-08. Area: queries. Status: fixed.

**How it showed.** In 15 minutes of Tidewater at ba963e03, the server's own process, which only relays bytes, grew by 2 MiB a second from 0.4 to 1.5 GB. Then it stayed there.

**Cause.** It was no leak. It stopped at its first size plus three fifths of its heap of 2 GiB, which is as far as G1 lets a young generation grow while its pauses are short.
The garbage is probably that of reading each runner's memory 50 times a second. With the default heap, the bound is 15% of the machine.

**Fix.** `bin/fedcat` and `fedcat up` start it with `-XX:MaxNewSize=48m`, as runners already have a bound. No test covers the option.

**Its runner** went from about 0.9 to 1.35 GB in the same run, while the table grew from 18 to 380 million rows. Each of its DuckDBs keeps the footers of all the table's files, which may be the reason. That was not profiled.
