# A mover's `--once` never ended beside a steady producer

Date: 2027-01-10. Area: workers. Status: fixed.

**How it showed.** With `--leave 0s --every 0s --once`, a mover went on for as long as new rows were published during each of its hand-offs.

**Cause.** Its goal was asked only after a round that had found nothing due.

**Fix.** The goal is asked after every round, as a publisher's is. The check of the log still follows the last one.

**Test.** `FinishIT`.
