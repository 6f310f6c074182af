# An earlier release's discard gives rows up uncounted

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: core/61.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A catalog of level 13 is restored, and keeps a confirmed row that came after its backup. 'backup discard --yes' of 3e28f9b0 erases that row's only copy, with no count and no refusal. upgrading.md relies on that refusal to find missed writers.

**The cause.** The count is made only by the present command. The catalog gives an earlier client a restored table's retention, which is all that its discard needs.

**The fix.** The list of restores, with which every check and export begins, needs a client of the catalog's level. A restored table's retention, which was all that the discard needed, needs level 12.

**The test.** `WholeBackupsIT.anEarlierClientCanNeitherCheckNorDiscardARestoredTable`.

**The cost.** Collectors of 3e28f9b0 are refused restored tables.

**A sibling.** That discard could also give up what a salvage had kept of a table that was never restored or edited. The retention of a table that has a salvage's note needs level 12 too.
The test is `WholeBackupsIT.norCanItDiscardWhatASalvageHasKept`.
