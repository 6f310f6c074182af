# `--once` ended before its work was done

Date: 2027-01-10. Area: workers. Status: fixed. Ids: outside/03, outside/11.

**How it showed.** `publisher --once` exited with 0 after half of a topic of 60 MB. A table was `healthy` while an open transaction hid committed rows.

**Cause.** A round's result says whether the next should follow at once, and not whether work is left. The lag was measured to the last stable offset.

**Fix.** [Goals and concerns](../../decisions/true-exit-codes.md).

**Test.** `FinishIT`, `DoneAndHealthyLongIT`.
