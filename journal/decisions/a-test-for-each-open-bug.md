# A test for each open bug

Date: 2027-01-09. Area: testing. Status: in use.

## The problem

At 30b91500 CI passed, and the page of known issues named eleven open bugs, none of which lost data or answered wrongly. Independent tests then showed about
two hundred cases, and the project's own records admitted fifty more as limits, or only in this journal.

## Options

| Option | Verdict |
|---|---|
| One job that runs every script, as before | Its ten scripts took 391 s, and a job is ended after 40 minutes. |
| JUnit tests that are marked as expected to fail | Quicker, but the finds are shown on separate processes and stock clients, and each would have to be written again. |
| One rig for all scripts | Less code, but a changed script no longer shows what its finder saw. Each area keeps its rig until its last script goes. |
| A job for each script, in a network namespace | Chosen. Fixed ports cannot clash, and no client can reach another host by its defaults. |

The README is the only list. The runner fails if a script has no line there, or a line names no script.

A script that passes does not fail CI, since many bugs are races. One that cannot tell does fail it, and is not repeated.

## Limits that were bugs

Scripts were written for the entries that the manual called limits without a proof. Three wrong guesses on the way:

- Plain TCP connections do not use up a secured node's limit. Finished TLS handshakes without a credential do.
- A caller gets its error at a query's time limit. It is the runner that goes on for 2 s.
- Showing that a row store is counted in turns needs no 4 million rows. The turn is divided among the lanes, so one long lane among 512 is enough.

Two scripts drive the state machine without a node, since one needs eight days of its clock and the other a flipped bit.
