# A renamed directory doubled a load

Date: 2027-01-08. Area: workers. Status: fixed.

An independent tester loaded `attempt=1/out`, renamed it to `attempt=2`, and loaded it again. The rows came twice, although `attempt` was no column.

A file's digest had every `name=value` of its path, because equal bytes under `port=a` and `port=b` are different rows. We had taken them all so that no change of the schema could alter a digest.
Taking only the table's columns would double the rows instead when one is added or renamed.

A file is now recorded with only the directories that give it values, and looked for under every subset of its directories. A path may have eight. Test: `LoadIT`.
