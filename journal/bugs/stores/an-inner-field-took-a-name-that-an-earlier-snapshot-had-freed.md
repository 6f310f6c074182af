# An inner field took a name that an earlier snapshot had freed

Date: 2027-01-09. Area: stores. Status: fixed.

Found by reading what [the fix of outside/61](another-inner-field-took-a-dropped-ones-place.md) had left.

**How it showed.** The owner dropped `route.port`, a snapshot was attached, and the owner then renamed `route.quay` to `port`. Old rows showed their quay as their port.

**Cause.** The notes of a snapshot knew only the fields that it had, so a drop was forgotten after one attachment.

**Fix.** A dropped field that the table reads stays noted, under a name that no reader asks for. A renamed field in its place is refused until `--map` settles it. A field that is added under that name is followed as before, since no old row has a value in it.

**Test.** `AttachedFieldsTest.norDoesOneInALaterSnapshot`, which failed before, and `aFieldThatIsDroppedAndLaterAddedAgainIsFollowed`.

**Cost.** About 20 bytes of a cut for each such field. A drop that an earlier release has attached left no note.
