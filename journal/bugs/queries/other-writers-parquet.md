# Attached files were cast, read as null, or skipped by false bounds

Date: 2027-01-08. Area: queries. Status: fixed.

## The problem

Four readers each went by an attached file's footer in their own way. DuckDB applied SQL's casts, so an unannotated `São` became `S\xC3\xA3o`. A field
without an id read as null. Deprecated bounds of a decimal hid rows. While fixing those we found that DuckDB rounds nanoseconds, and so turned
23:59:59.999999999 into 24:00:00, where PyIceberg cuts them off.

## Options

| Option | Verdict |
|---|---|
| Refuse all that is not as Iceberg's specification says | Simple, but every table that came from `add_files` would stay refused. |
| Teach each reader the rules | Four places, and stock engines behind the front cannot be taught. |
| Send every unusual file through our own row reader | One place, but a whole `add_files` table would be read row by row. Kept in `fedcat sql` for values that need converting, and for unreliable bounds. |
| Show every reader the file's pages with a mended footer | Chosen. `MendedFooter` gives ids, annotations and only reliable bounds. The plugins read it as bytes, DuckDB as a sparse local copy, and stock engines as a copy in the cache. |

An ordinary file's footer does not differ, so it is read in place as before.

**Where the name mapping is kept.** The owner may delete the metadata file or change the mapping, so the catalog's pointer holds the names that some file needs.
Using the schema in each manifest's header as the mapping, with only the exceptions in the pointer, would have stayed within 1,024 characters, but fails for manifests without one.
So the pointer may be longer, from level 12 on.

**Bounds in manifests.** `add_files` copies a footer's bounds into the manifest, where we skip by them without opening the file. The attachment compares the two for each file, and notes
each field for which some file fails. Earlier attachments have no such note. pyarrow and parquet-java pass on no deprecated bounds of text, but pyarrow does pass on those of decimals, so we
no longer skip attached files by the manifest's decimal bounds at all. Row groups are still skipped.

**The front could pass on a name mapping** in place of copying files that have no ids. It does not yet: engines disagree about a file that has only some ids, and one property would have to serve several attached tables.

## Wrong guesses

- We first only removed unreliable bounds from the footer, which passed the reported case. But DuckDB 2.0.0 also skips pages by the bounds in their headers, where old writers repeat their mistake.
  Such files now go through our row reader, which has no filter, and the front writes their rows again.
- We sent the plugins through that row reader too, and found that they ship without DuckDB. Adding it would cost 80 MB each. They are now shown such a field as plain numbers or bytes, and apply a `Conversion`.
- We expected DuckDB's Bloom filters to miss -0.0 under `= 0`, and its `max` to miss a NaN. With 2.0.0 and `can_have_nan`, neither does.
- Bytes of a fixed length under a `binary` column seemed harmless. PyIceberg refuses them, so they are converted.

## What remains

Bounds that are well formed, of a writer with no known fault, agree with the manifest and are still false. Only reading every value finds those, which is what bounds exist to avoid.

Tests: `OtherWritersLongIT`, and `harness/python-readers/test_attached.py`.
