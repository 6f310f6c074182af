# A wide row or a long key stopped its lane on the way into PostgreSQL

Date: 2027-01-08. Area: stores. Status: fixed, from format level 12.

**How it showed.** An ingest confirmed a row of 400 short strings in the log. The mover then stopped at it, and so did every later row of that lane. Nothing was lost.

**Cause.** A row must fit 8,160 bytes, and PostgreSQL can move only long values out of it. Of the same kind were a key of over 2,700 bytes, which no index takes, a key of over 32 columns, and a lane's 1,600th column.

**Fix.** Such a row's values, but for its key, are packed into `fedcat_value_checksums`, which PostgreSQL can move out. So are those of a lane's fields after the 1,500th, which get no column.
The first key that is too long makes its lane index the digests of text and binary keys. Only a key's first 32 columns are indexed. A search compares the values too.

**Tests.** `RowStoreContract.aRowOfManyColumnsIsKeptFoundAndCorrected` and `aKeyOfAnyLengthIsKeptAndFoundBesideTheEarlierOnes`.

**Cost.** A query of one column of a packed row fetches all of them. The first long key builds its lane's index again.
