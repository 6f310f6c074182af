# Trimming needs a permit that is lost with the holds

Date: 2027-01-08. Area: stores. Status: in use.

**The problem (A33).** Two catalogs read one topic, and both its holds and its roster were deleted. A table that was created afterwards made them again, and its collector trimmed 100 rows
that the other catalog's table still showed. [Three earlier fixes](../bugs/workers/a-lost-hold-went-unnoticed.md) each added a witness, and each left the case in which that witness is lost too.
A blank board is what a new topic has, so no collector can tell the two apart.

**The choice.** Turn the default round. A blank board now forbids trimming, and an operator's word allows it. That word lies among the holds, so whatever loses them loses it.
The collector looks for it in the same reading that gives it the holds.

| Option | Verdict |
|---|---|
| A further witness, such as a third topic | It is lost with the others. |
| A permit of one note | The board can be replaced between the operator's look and the post. So it has two halves with one id, and the look must find the first. |
| Reading the permit before the holds | The board can be replaced between the two readings. |
| A permit without an operator, for a topic that has never had a record | Considered, to spare most new topics the command. A publisher joins once, when it starts, so one that joined the empty topic before the loss would go on to publish without a hold. It would need a second join before the first record, and the command would be needed on some days and not on others. Not built. |
| Letting `backup discard` give the permit, since the old advice named it | A discard has other reasons, and would then give it unseen. `table trim` ends the keep mark of a loss instead, so one command is enough. |

**Old workers.** The plan was a new field in each hold. Notes are parsed strictly, so a worker of 3e28f9b0 would have failed on it. The name carries it instead: `hold-v2-`. Such a worker takes any
unknown name for a hold, or for a floor that it may take down, but passes over a `takeover-` note that names no table. The permit's halves have that prefix, so they need no format level, and a rollback finds nothing that it cannot read.
A hold without `v2` shows that the log was in use before permits, and the first new worker turns it into one. So A33 remains for as long as an old worker can post on a blank board.

**What is left.** Holds that are put back from a copy bring their permit back. The roster and the keep mark of a loss still guard that case, unless the roster goes back too and no forgotten table's worker runs first.
And a collector acts on its last reading, so holds that are lost, and a table that joins, between that reading and the trim go unseen. Kafka has no conditional deletion that could close this.

**Tests.** `TrimPermitTest` loses both boards before each step of a collector, of an operator and of the upgrade. `TopicChangesLongIT.aNewTableTrimsNothingOfATopicWhoseHoldsAndRosterWereLost` is the bug on real brokers.
The tests of the older guards now give a permit first, wrongly, so that they still test those guards.

**Cost.** One command for each new topic, and two more readings of the holds in a collector's round; not measured.
