# An append to a replaced segment was doubled

Date: 2027-01-08. Area: stores. Status: fixed.

**How it showed.** The simulation put back a copy of a local log while a producer was appending. One record then showed twice.

**Cause.** An append writes through one handle, and reads its frame back through another, which it opened earlier. The first led to the
copy and the second to the unlinked file. The frame was not there, so the append took itself for the loser of a race, and tried again.

**Fix.** Even a loser's bytes lengthen the file. If the file that is read has not grown by the frame, the append fails. `ReplacedSegmentTest` shows it.
