# An emoji in a name was garbled

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N202.

Bug N202. Found by an independent test of the clients.

**How it showed.** `SELECT {'👍': 1, '👎': 2}` gave `{"ð":2}`, with no error. Enums' values and variants' keys were garbled likewise. A map whose keys were unions lost an entry.

**Cause.** DuckDB's driver takes each byte of a character beyond U+FFFF in such a name for a character, and cuts the name short. It also drops a union's tag. Keys that then looked alike overwrote each other.

**Fix.** A result is refused if a column's type or an enum's value shows that damage, or if a map's keys may have merged.
An independent test of the first fix found variants' keys that were cut at a NUL, or renamed if empty, with no trace. So a column with variants is refused if its value has any keys. The error says to cast the column, which gives the right text.

**Test.** `ForeignDefaultsIT.aNameIsRightOrRefused`, `keysInOrBesideAVariantNeedACast` and `aMapLosesNoEntryWhoseKeyDiffersOnlyInItsTag`.

**Cost.** A name that was cut after its first wrong byte looks like one that ends in ð, ñ, ò, ó or ô. So an enum's value such as `però` needs the cast too, as does every object in a variant.
