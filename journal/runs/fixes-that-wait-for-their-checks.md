# Fixes that wait for their checks

Date: 2027-01-09. Area: checks. Status: open.

These were ready too late for an independent test and a whole run of CI. They are not in the product, and their bugs are among the known issues. `git am --3way` applies each file.

- [runners-heaps-and-verify.patch](data/unmerged/runners-heaps-and-verify.patch) hides the SQL server's secrets from its runners with Landlock (suspects/20), and passes a login class its variables.
  It bounds PostgreSQL's bookkeeping and the sum of footers, and mends engines/81, decimals in `BYTE_STREAM_SPLIT`, and two error messages.
  None of its tests was seen to fail without it. Landlock ran only as root on JDK 17, and two existing tests had to move their heap dumps.
- [later-tables-on-s3.patch](data/unmerged/later-tables-on-s3.patch) lets the export find an earlier release's later table on S3. Its case failed on MinIO before, and passed after.
