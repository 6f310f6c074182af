# An added column hid the owner's values

Date: 2027-01-09. Area: stores. Status: fixed. Ids: K17.

Found by an earlier check of the promises.

**How it showed.** A column was added to a followed table. It stayed null in all later snapshots, though the owner had a field of that name.

**Cause.** A column that was added beside the attachment looked like one that the operator had called `--absent`.

**Fix.** The pointer notes which columns nobody has decided. While one has an unread namesake, a new snapshot needs `--map` or `--absent`. To bind it by itself would have brought back the values of a column that was dropped and added again.

**Test.** `AttachedTableIT.anAddedFieldMustFitTheOwnersOfItsName`.

**Cost.** The table keeps its last snapshot until the operator decides. Columns that an earlier release has followed past count as absent.
