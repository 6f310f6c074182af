# Polars' filters lost rows on times and decimals

Date: 2027-01-08. Area: queries. Status: fixed.

Polars 1.44.2 does this on any Iceberg table. There were two causes, and we had wrongly put both down to bounds.

## Decimals

Polars reads a manifest's bound without its sign: the byte `9c` gives 1.56 and not -1.00, at every precision.

| Tried | Result |
|---|---|
| Leave out a negative lower bound | Still wrong. Polars takes a missing decimal bound for 0, so any file without bounds is at risk too. |
| Pad the bound to 16 bytes | Polars decodes it rightly, but the specification asks for the fewest bytes, and every stored manifest would need a copy. |
| List a second, unused schema in which the decimal fields are `binary` | Chosen. Polars uses no bounds of a field that has ever had another type. It changes no file, and other engines still skip by the bounds. |

## Times

Polars compares a column's microseconds with the filter's nanoseconds while it decodes a page.

| Tried | Result |
|---|---|
| No statistics, no dictionary, three encodings, both page versions, a required field, either `isAdjustedToUTC` | All wrong. |
| Nanoseconds in the file | Right, but Iceberg has no such type. |
| An Arrow schema in the footer that says nanoseconds | Wrong values even without a filter. |
| An empty file of position deletes | Polars panics. |
| An upper bound beyond 24:00 | Would only turn the wrong answer into an error. |
| Another name for the field in the file | Chosen. Polars then renames first, and filters the converted values. Iceberg's readers go by id. |

So fedcat stores the time column `t` as `t-micros`. Older and attached files get a copy with that name in the footer. Those copies may be of a whole history, so only callers whose
`User-Agent` has `PyIceberg` get them, from snapshots of their own.

## Widened columns

PyIceberg failed on a four-byte bound under a `long`. The front now lists a copy of such a manifest, with eight. Polars refuses a file whose decimal is narrower than its column. Only
rewriting the files would help, and it is an error and no wrong answer, so the guide names it.

Tests: `harness/python-readers/test_ledger.py` and `test_attached.py`.
