# Three fixes wait for their checks

Date: 2027-01-10. Area: checks. Status: past.

[unread-fields-and-refused-subjects.patch](data/unmerged/unread-fields-and-refused-subjects.patch) was ready too late for an independent test and a whole run of CI. Each of its commits has a test that was seen to fail.

| Commit | Does | What is untried |
|---|---|---|
| Look at a log's older records too | It narrows outside/69, and keeps findings in a note. A field is still missed if its records move while no pool runs, or if the log stays too fast | Its cost, and every other test of a pool |
| Wait at any refusal of a subject's versions | It ends outside/68 | The differential test, whose stand-ins it changes |
| Wait for a missing subject | It ends the README's line on that | The same |

With the last two, a registry that serves only ids stops every lane whose record lacks a column's field, until `renamed.fields=none` is set. Whether that refuses too much sound use is undecided.

The last two have since been merged, and narrowed so that a plainly added field works behind such a registry. [Another mechanism](../bugs/stores/the-health-missed-and-forgot-unread-fields.md) took the place of the first.
