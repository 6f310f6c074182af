# A collector freed the right copy of altered rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: recovery/37.

**Found by** the project's own list of known issues.

**How it showed.** Somebody else's mover copied each origin, but with another value. The collector trimmed the log, which had the right one.

**Cause.** [The search for copies](the-collector-freed-rows-that-a-mover-had-not-copied.md) compared only origins.

**Fix.** The collector hashes the values of each row that has moved, and a copy counts only if its hash is equal. In a row store any version counts, since the row may have been corrected after it arrived.
A backlog is taken in slices, so the hashes need 1/128 of the heap. [The options](../../decisions/comparing-copies.md).

**Test.** `AlteredCopiesIT`.

**Cost.** The collector decodes every moved row once in its source and once in its copy. After a change of the schema it takes a pin of one second.
