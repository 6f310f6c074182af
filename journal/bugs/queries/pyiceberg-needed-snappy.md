# PyIceberg needed Snappy, and Polars failed on a widened decimal

Date: 2027-01-08. Area: queries. Status: fixed.

PyIceberg as installed read no table: `Snappy support not installed`. Our manifests use Snappy because, of the codecs that Iceberg's writer offers, only it has checksums.

| Option | Verdict |
|---|---|
| Deflate | Every reader has it, but a flipped bit in a bound would hide rows. |
| Zstandard with checksums in every store | A new layout for all engines, and older manifests would still need copies. |
| Such copies only for callers that say `PyIceberg` | Chosen. They get snapshots of their own, and each stored manifest costs them one copy for each writer of snapshots. That cost was not measured. |

Polars refuses a file whose decimal is narrower than its column. Copies by the front would make every PyIceberg caller wait for a whole history. So `folder --rewrite` now also writes those files again.
We had forgotten the cache, whose files outlived such a widening. They are now rendered again.

Tests: every test of `harness/python-readers` runs without Snappy, and `test_loaded.py` has the decimal.
