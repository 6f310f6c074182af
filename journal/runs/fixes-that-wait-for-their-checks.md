# Fixes that waited for their checks

Date: 2027-01-09. Area: checks. Status: past.

Two patches were ready too late for an independent test and a whole run of CI, and so missed e5eb667c.

- [runners-heaps-and-verify.patch](data/unmerged/runners-heaps-and-verify.patch) applies to e5eb667c. Its bounds on heaps, its login classes' variables and its smaller mends have since landed, each with a test that was seen to fail.
  Its Landlock for the SQL server's runners [has not](../bugs/security/a-runner-had-all-the-servers-secrets.md).
- The other let the export find an earlier release's later table on S3, and has landed.
