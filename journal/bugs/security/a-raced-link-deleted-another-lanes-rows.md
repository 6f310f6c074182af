# A raced link had SQLite delete another lane's rows

Date: 2027-01-06. Area: security. Status: fixed. Ids: C21.

Bug C21. This fixed it for lanes that are created or replaced under a list of locations, and [a later fix](a-raced-link-deleted-a-plain-lanes-rows.md) for the others. Found by reading, and then shown by a script.

**How it showed.** A tenant kept an empty `1.db` in its own lane, and swapped the lane's directory with a link to another's while the lane was
being opened. SQLite deletes the log that it finds beside an empty database. After 750 tries, the other lane had lost a saved row.

**Cause.** SQLite opens and deletes a database's files by their paths, one at a time, and Java links a new generation by its path. Every lane
used the same names. No check helps: one before the open loses the race, and one after it comes after the deletion.

**Fix.** Under a list, a new generation is named after its source, and a lane ignores other names and all directories. So a path that is led
into another's lane meets none of its files. `SQLITE_OPEN_NOFOLLOW` keeps a link from changing the name itself. Named generations begin at
1000000000, after a seal that covers all plain ones, so processes with and without a list compete for one name and lose no write.

**What is left.** A raced
`mkdir`, for which Java 17 has no `mkdirat`, can still stop a lane until the empty directory is removed.

**Test.** `LaneDatabaseTest.whatATenantsLaneDoesInAnothersDirectoryIsHarmless`, `noWriteIsLostWhileAPlainLaneBecomesNamed` and
`theOperatorsOwnLinkAboveTheTenantsIsFollowed`.

**Cost.** Such lanes have new file names, and are not for earlier releases. Each listing of a lane also looks at each file. Speed was not measured.
