# A slow leader hands over

Date: 2027-01-09. Area: catalog. Status: in use.

## The problem

[A leader that ran for a tenth of the time kept the lead](../bugs/catalog/a-leader-with-a-slow-processor-kept-the-lead.md).

## Options

Only the last was built, so the others have no numbers.

| Go by | Why or why not |
|---|---|
| The leader's queue of writes | It is as long under a sound leader that is offered too much, and followers have none to compare. |
| The use of its cores | A node that is throttled or paused uses little. |
| A shorter tolerance for silence | It would add elections where all voters are starved. |
| The lateness of a timer, or the time spent applying | Chosen. Every voter has the same timer and applies the same entries, so the figures can be compared. |

The leader hands over, and does not withdraw as for a stalled disk, since it is still of use as a voter. Its successor is named, or the library might choose another slow one.
The figures of a half, a third and five seconds are judgements. If leading is itself the strain, every successor is strained in turn. So each hand-over doubles that voter's wait.

## A wrong guess

Our first test paused the leader for 40 ms at a time, under the default election timeout. It passed without the fix on a busy machine, probably because a pause grew past the followers' 50 ms.
The test therefore has a long election timeout, with which only a hand-over can move the lead.
