# A dead row's value refused Trino

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/08.

Found by an independent test of the engines.

**How it showed.** After an `UPDATE` had removed the only `-0.0`, the front still refused Trino.

**Cause.** Files were judged without their masks.

**Fix.** If at most 16 of the table's own files have such a value in a top-level column, the live rows of those with a mask are read. Beyond that the refusal lasts until the folder has dropped the rows.

**Test.** `LaggingExportIT.aDeadRowsNegativeZeroRefusesNoEngine`.

**Cost.** One column of such a file is read whenever its mask changes.
