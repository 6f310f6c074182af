# Reading through the front damaged the owner's Iceberg table

Date: 2027-01-08. Area: queries. Status: fixed.

## The problem

The front listed an attached table's manifests under their own paths, but as unpartitioned and with sequence number 0. PyIceberg 0.11 keeps one
entry for each manifest path in a process. A job that read the front and then appended to the owner's table wrote our entries into the owner's
next manifest list, and a filter there lost rows for good. In the other order, the read failed with `KeyError(1)`.

Looking for the whole kind found two more cases. The manifests of our own folded snapshots were also listed with sequence number 0, and such a
snapshot can be registered in another catalog. And the reply for a caller who allows -0.0 had other properties than the metadata file that it named.

## Options

| Option | Verdict |
|---|---|
| Keep the owner's entries and publish its partition specs | Spec ids would collide between two attached tables and with our own 0, and a spec may name a field that the table has no column for. Rejected. |
| Copy the manifests for each snapshot, as those with a NaN were | A busy table has ten snapshots a second. Rejected without measuring. |
| Copy them once for each schema, in `cache/renumbered` | Chosen. Collectors of the last release already free that directory, and all fronts share the copies by a digest in their names. |
| Copy our own manifests too | They are replaced every few seconds, and that directory is freed only when the schema changes. They are listed with their true entries instead, and the snapshot takes the highest sequence number among them. |

The cost is one listing of `cache/renumbered` for each snapshot of a table with attached history, and reading one copy a second to check it. Neither was measured.
The reply that allows -0.0 now has a metadata file of its own.

Tests: `ServedManifestsTest`, and `harness/python-readers/test_owners.py`.
