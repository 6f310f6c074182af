# Holds that were posted again forgot the missing tables

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N221.

Bugs N221 and N222. N221 was found while fixing [N220](a-new-roster-forgot-the-other-tables.md), and N222 while fixing N221.

**How it showed.** Tables of two catalogs read one log. The log lost its holds, one table's publisher ran, and the log then lost its roster. That table's collector
trimmed the 100 rows that the other table showed (N221). The same followed if both boards were lost, one table ran, and the holds were lost again before the discard (N222).

**Cause.** Only one board knew that something was missing: the roster knew the table without a hold, and only the holds had the keep mark. The other board remembered the collector's own table, and so passed for whole.

**Fix.** Before a table writes about itself, it compares the two boards, in `RollCall`.

- It notes among the holds each table on the roster that has no hold. The note goes when that table has its hold again, or has left. If the roster forgets the table
  first, both boards have been lost, and the note becomes the keep mark that [already stands for that](a-lost-hold-went-unnoticed.md).
- While that mark is up, the roster has a note of it. If the holds are then found empty, the mark is posted again.

**What is left.** A worker must finish one comparison after a loss. If the holds are lost between a worker's comparison and its post, and the roster is lost before the next comparison, the other tables are forgotten.
So they are if a worker of an earlier release, or one without rights to the roster, is the only one to run between the losses, or in the cases of [A33](a-lost-hold-went-unnoticed.md).

**Test.** In `HoldsTest`: `aTableWhoseHoldIsLostIsNotForgottenWhenTheRosterIsLostToo`, `aRosterThatIsLostWhileAHoldIsPostedAgainLetsNothingBeTrimmed` and `noRunOfLossesMakesTheBoardsForgetThatATableIsMissing`.
The tests beside them look for false alarms. `BrokenStoresIT.aTableKeepsItsRecordsWhenTheHoldsAndTheRosterAreLostInTurn` runs the workers.

**Cost.** Deleting the roster no longer gives up a catalog that is gone: it takes a discard too. There are two new kinds of note. An earlier release takes one for a hold on everything, and the other for an entry of the roster.
A worker without rights to the roster takes it for lost if it finds a table awaited, and posts the keep mark.
