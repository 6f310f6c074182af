# PyIceberg is refused a busy table for a dead row's null list

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/82.

Found by an independent test of a4fd9f32. b23ec63d passes.

**How it showed.** Each batch of a keyed table had a row with a null list of structs, and its replacement with a list. A PyIceberg that polled the table was refused in 609 of 919 scans, though no cut showed the null.

**Cause.** `SnapshotContents.withNoNewDeaths` adds the misread values of new files, and `withDeathsSince` applies no mask to them. Only the next base does, some seconds later.

**Fix.** The values of new files are compared with their masks. A value that an earlier snapshot showed still counts until the next base.

**Test.** `LaggingExportIT.aValueThatCameAndDiedBetweenTwoSnapshotsRefusesNoEngine`.
