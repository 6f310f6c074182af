# The way out of a truncation doubled the rows of sound lanes

Date: 2027-01-06. Area: workers. Status: fixed. Ids: B32.

Bug B32. Found by an independent test of the operators' procedures.

**How it showed.** One partition of two was lost. The operator noted the starts, a mover handed off the sound lane, and the log was attached again with `--allow-overlap`. That lane's rows then showed twice, and `verify` passed.

**Cause.** The option turned the check off for all lanes, and the guide had the operator note starts that could still rise.

**Fix.** The option names its lanes, and all others are checked. Without lanes it serves only a log of one. `table detach` prints the final starts.

**Test.** `LogSourceTest.onlyTheLanesThatAreNamedMayOverlap`.

**Cost.** `attach_source` has a new field, `overlap_lanes`. A bare `--allow-overlap` is refused for a log of several lanes.
