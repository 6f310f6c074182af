# A checksum for each attached file

Date: 2027-01-10. Area: stores. Status: in use.

**Problem.** A cut had the sums of 2,048 groups of files. Only the owner's manifests said which files a sum was of, so an expiry [let damage in](../bugs/stores/a-follower-takes-damage-for-sound-after-an-expiry.md),
and a removed, damaged file [failed its group for good](../bugs/stores/a-removed-damaged-file-fails-its-group.md). With 300,000 files, a reader also read about 146 to use one. The sizes below are calculated.

| Option | Verdict |
|---|---|
| Groups for readers, and a list only for the follower | No change for readers, who still read whole groups |
| Paths and checksums, always in a file of the table's own store | About 40 MB to parse at 300,000 files. Every query of a small lake would need that store, and every table one |
| **12 bytes for each file, sorted by a hash of its path. Up to 512 in the cut, more in one file** | Chosen. At most 8.7 kB in a cut, where groups took up to 24 kB. 3.6 MB and one request at 300,000 files, with nothing to parse |

A hash of 64 bits collides among 300,000 paths once in 400 million lakes, and then fails a sound file.

**Collection.** An attachment holds no claim, so its file has no token. Its name has the schema that its commit names, and once the table has a later one, that commit is saved or never will be.

**Earlier releases.** Below level 18 the groups are written too, which follow from the list. From 18 on they are left out, and the table refuses clients that would check nothing.
A snapshot with groups alone is read as before. Its next replacement reads the groups of the files that stay, once, and is refused if one does not add up. To take those anew is what let damage in.

**What it costs.** Each followed commit of a large lake writes the whole list. Without a file store of its own, a table with over 512 such files keeps groups, and cannot be followed.
