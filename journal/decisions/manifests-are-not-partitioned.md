# Manifests are not laid out for stock engines to skip

Date: 2027-01-10. Area: engines. Status: rejected.

PyIceberg takes 32 s to plan a scan of 300,000 files, since it reads every manifest. Iceberg's format has one way to skip a manifest unread: the summary of its files' partition values. Each file has one such value, and engines believe it.

We gave PyIceberg 0.11.1 one file with a row on each of two days, and asked for each day:

| The file's partition | Rows found, of 1 and 1 | A scan of 2030 skips it |
|---|---|---|
| `day`, the first | 0 and 1 | yes |
| `day`, the last | 1 and 0 | yes |
| `day`, null | 0 and 0 | yes |
| `void` | 1 and 1 | no |

So a file must lie within one partition, or its manifest cannot be skipped. One late event makes a hand-off's file span days. Only a table with `partition_by` has files that qualify, after its folder has arranged them.
Serving those under a second spec was not built. The front would have to write its own copy of every manifest, and scope its deletes by partition.

fedcat's own engines skip manifests by their [outlines](outlines-and-requests.md), and the front can plan a stock engine's scan.
