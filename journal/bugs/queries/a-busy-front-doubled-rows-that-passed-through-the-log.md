# A busy front doubled rows that passed through the log

Date: 2027-01-09. Area: queries. Status: fixed.

If a log's policy moves into a row store, a busy table's snapshot drops the records that have left the log. It dropped only those that the snapshot before it had shown.
Records that were published **and** handed off between two snapshots were added from the log, and again from the row store, until the next search. The simulation's seeds 84 and 20070 showed it at ba963e03.

`CoverExtension` now adds only the records that such a log still shows. `LaggingExportIT.recordsThatCameAndLeftBetweenTwoSnapshotsShowOnce` fails without that.
