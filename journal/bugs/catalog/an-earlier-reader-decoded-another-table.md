# An earlier reader of binary cuts decoded another table

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N210.

Bug N210. Found by an independent test of the core. It is B13 by another door.

**How it showed.** A reader that followed the last release's `docs/binary-cuts.md` asked for `application/vnd.fedcat.cut.v1`, and got 200. Of 169 cuts it decoded 27 to another table with no error, and could not read 86.
It took only a widened float, or a store with a marker.

**Cause.** Markers and `kept_from` added bytes to the format. The call stream's version was raised for that, but the media type over HTTP was not.

**Fix.** The present format is `v2`. A reader that asks for `v1` gets the bytes that it knows (`FirstCutFormat`), as an earlier reader of JSON passes over the two new keys.
A difference holds only the new table's fields, so a table that has neither needs no other encoding.

**Test.** `BinaryCutsIT.aReaderOfTheFirstFormatIsSentNothingThatItHasNoPlaceFor`.

**Cost.** A new media type. A reader of `v1` is sent a table that has a marker whole at each change, and it is encoded for each request.
