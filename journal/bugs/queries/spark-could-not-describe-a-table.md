# Spark could not describe a table in full

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/09.

Found by an independent test of the engines.

**How it showed.** `DESCRIBE EXTENDED` failed in the plugin, with false advice about `--jars`.

**Cause.** It builds a scan outside any plan, so no cut had been taken.

**Fix.** Such a scan has no statistics, and fails only if it is read.

**Test.** `SparkLongIT.aTableCanBeDescribedInFull`.

**Cost.** None.
