# Counting in turns weakened two guards, and an inbox corrected only some rows

Date: 2027-01-08. Area: workers. Status: fixed.

**A trim.** A new collector counted from the row store's oldest revision, as if the log had been trimmed that far. It had not if the last trim failed or was withheld.
Now a new collector of a table with a log counts every row below the horizon once, and so does a lasting one when a reason for withholding a trim ends.
Holding the row store back until the log is trimmed would need no such count, but a topic without a permit would then keep it from ever shrinking.

**A miss.** Only a million rows were counted before a correction was reported as missed. Now the missed keys are looked for in the cached files whose bounds allow them, which were written while the rows were there,
and all uncached rows are counted. A trigger on deletions was the other option. It sees neither a dropped part nor a lost page, and is a new layout.

**An inbox** stopped at the row store if that had all the keys. It now takes the one path of `fedcat correct`: read the keys elsewhere, look them up in the row store's index at the same cut,
and correct in place only while none of those rows has left. `--source` means what it did in 3e28f9b0: that row store alone.

`RowSurveyTest` and `WholeCorrectionsIT` have the tests.
