# A truncated lane lost its marks

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K19.

Recorded as a limit in the known issues, and found to be fixable by a review of them.

**How it showed.** After `--allow-overlap`, a lane's old records showed values in a column that was added after them, or more digits of a widened float.

**Cause.** The catalog was not told where the lane's new records begin, and so dropped all its marks.

**Fix.** From level 14 on, the attachment carries `--new-from`, and each mark is lowered to that position. If a mark lies above the lane's start and the position is not given, the attachment is refused and asks for it.

**Test.** `LogSourceTest.recordsThatComeBackReadAsTheyDid`.

**Cost.** It needs level 14, and one more option in that case.
