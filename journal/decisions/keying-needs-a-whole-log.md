# Keying needs a whole log

Date: 2027-01-10. Area: changing rows. Status: in use.

A table that was made plain noted its deletes, so that keying it again could apply them. That took about 800 lines, and four wrong answers were still open: an earlier release's notes, a trimmed delete, a `DELETE` while plain, and a first keying, which had no notes at all.

| Option | Verdict |
|---|---|
| Note more: statements' deletes, and from a table's creation | Every plain table would decode each record, for a keying that may never come |
| Warn when deletes may be missing | That was so. A warning mends no row |
| Refuse unless the log tells the whole past, and key the rows as they are on request | Chosen. `--off` goes one way |

No new field says that a table was keyed before. A keyed table kills the position of each delete, and a statement kills its rows. So any dead row that is no bad record means that the log does not tell all.
That also refuses a table that was never keyed but had an `UPDATE`, whose new row has lost its place in the log. A table that was keyed, and never replaced or deleted a row, passes, and rightly.

With a whole log, each key that has a delete is played through `Precedence`, as a publisher would have. `KeyHistoriesIT` compares 1,296 histories, keyed after two, three and four records.
Where lanes have no timestamps, it is played with each lane last, and different ends are refused. So is an `INSERT`, or a row store's row, whose order does not place it after its key's deletes.

`--off` first made the table plain and forgot its graves in one edit. A table that has lost a dead file takes no edit, and its salvage needs `--off`. So they are two commits.

A time without an order is the same kind of gap. So a new order forgets all graves, and needs `--forget-deletes`.
